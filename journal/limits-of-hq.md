# What HQ cannot do

Models that tested the product listed these as faults with no fix. Each argument was read again, and stands.

**A replica that is cut off takes a token that was revoked meanwhile,** and so does a cut-off plant. Two runs look the same to it: in one
the token was revoked, and in the other it is the operator's who must roll back now. Refusing all tokens without a majority would end the
rollback without one. What can be done is done: it asks its identity folder and every replica within reach, and HQ lifts the token's
order when it decides it. `TestAReplicaThatIsCutOffRefusesATokenThatWasRevokedMeanwhile`.

**With three replicas, one dead and one restart stop HQ.** Say that A and B have acknowledged a change, A dies, and B comes back on a disk from
before it. B and C are a majority, and neither has the change. B cannot tell that from a plain restart, so it must wait for A in both.
A counter in the identity folder does not help, since an image puts both folders back. Rollbacks now take effect in that state
(bug-booting-replica-issues-no-order.md). `TestThreeReplicasOutliveOneDeathAndOneRestart`.

**An HQ from images of all its disks gives out old epochs again. A fix was built, and dropped.** No replica can tell such a start from one after a power cut, so
the epoch leapt to the clock at every start of all replicas. On real processes two histories then had different epochs, and `--expect-epoch` with the other's was refused. But:

- A plan that has leapt overtakes whatever the nodes hold, so after every such start an agent must first hear half of its nodes, as after a restore. After a plain power cut of HQ and the agents,
  with two of three lines off, `rollback --wait` for the running line then timed out at 40 s. Without the fix it exits 0. One run of each.
- The test passed in one of two runs: in the other, a change came before the leap, it seems. Closing that needs a further gate before every change.
- A clock is least to be trusted just after a power cut, and an epoch that has run ahead of it weakens every later restore.

Holding up a rollback after an ordinary fault is worse than the bug, which needs images of every replica and a change before any plant calls. `TestAnHQFromImagesOfAllItsDisksGivesNoEpochTwice`.

**An agent's join token buys a certificate for a host of its holder's choice. Nothing was built.** The agent's word is all that HQ has. It cannot check the name against the caller's address,
since a proxy or NAT may lie between, and it need not be able to resolve a plant's names. So the only fix is a new input: the admin names the hosts with the token. That is a feature, and every script of release 2 that
makes such a token would then leave its agents without a host, and their label senders refused. Its holder already gets an agent, which is worth more. `TestAJoinTokenBuysNoCertificateForAHostOfItsHoldersChoice`.

**An order of a session that has signed out stands.** The order is made at one replica, and the sign-out at the others, and nothing says which came first but their clocks. Lifting it was
[tried, and undone](bug-logout-leaves-the-session.md). Having the logout collect the session's orders first cannot reach the replica that is cut off, which is the case that matters.
`TestTheOrderOfASessionThatWasSignedOutMeanwhileIsLifted`.

**Each refused rollback of such a session is in the history.** One refusal would do if every replica that has it also knew of the sign-out. One of release 2 does not, and issues a new order each time,
which only a new refusal lifts. Not built. `TestASignedOutSessionWritesNothingToTheHistory`.

**Revoking a person at an HQ that is behind misses a session of the lost history.** Such an HQ does not know the session's epoch. An ending at the clock's epoch would pass it, but a new session must then begin there too,
its orders would carry that epoch, and no ordinary refusal would lift them. [Two rounds of mending](bug-new-session-taken-for-an-ended-one.md) led here, and a third was not built. `TestRevokingAtAnEmptyHQEndsASessionFromBefore`.

**Half of a plant's nodes are counted by the backup's fleet.** If the plant has grown since, an agent on an old disk, with half of the old nodes on old disks too and all others off, takes the restored HQ's plan.
No machine that is running knows that there are more. This is from reading. `TestAnAgentWaitsForHalfOfThePlantsNodesAlsoIfTheBackupLacksSome`.

**A download opens its window slowly on a link of seconds.** [It no longer starts over](bug-long-link-download-starts-over.md). The rest is speed, and was not attempted.
