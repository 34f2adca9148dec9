# What HQ cannot do

Models that tested the product listed these as faults with no fix. Each argument was read again, and stands.

**A replica that is cut off takes a token that was revoked meanwhile,** and so does a cut-off plant. Two runs look the same to it: in one
the token was revoked, and in the other it is the operator's who must roll back now. Refusing all tokens without a majority would end the
rollback without one. What can be done is done: it asks its identity folder and every replica within reach, and HQ lifts the token's
order when it decides it. `TestAReplicaThatIsCutOffRefusesATokenThatWasRevokedMeanwhile`.

**With three replicas, one dead and one restart stop HQ.** Say that A and B have acknowledged a change, A dies, and B comes back on a disk from
before it. B and C are a majority, and neither has the change. B cannot tell that from a plain restart, so it must wait for A in both.
A counter in the identity folder does not help, since an image puts both folders back. Rollbacks now take effect in that state
(bugs/booting-replica-issues-no-order.md). `TestThreeReplicasOutliveOneDeathAndOneRestart`.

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
[tried, and undone](bugs/logout-leaves-the-session.md). Having the logout collect the session's orders first cannot reach the replica that is cut off, which is the case that matters.
`TestTheOrderOfASessionThatWasSignedOutMeanwhileIsLifted`.

**The first refused rollback of such a session is in the history.** The leader cannot know that no replica which missed the sign-out has issued an order for it, and only a refusal in the plans voids that order.
Without it, a command that exited 1 could withdraw a version. [Later tries add nothing](bugs/logout-leaves-the-session.md). `TestASignedOutSessionWritesNothingToTheHistory`.

**Revoking a person a second time can miss, if every folder is from before the first time.** [The fix](bugs/new-session-taken-for-an-ended-one.md) leaves this: the session has passed an ending that nothing at HQ knows of.
A session of release 2 has the lost history's epoch in any case, for its 12 hours. An ending at the clock's epoch would pass both, but a new session must then begin there too,
its orders would carry that epoch, and no ordinary refusal would lift them. `TestRevokingAgainEndsASessionAlthoughNoFolderKnowsOfTheFirstTime`.

**An old revocation that a plant brings back ends a new session. A fix was built, and dropped.** A model showed it on processes, with a real provider. The session from before the revocation and the one from after the restore
both carry the epoch of the last ending that HQ knew, which is the same. So a session was made to begin at HQ's last leap. The new one then stood. But once HQ had lost its folders again, `token revoke` said that it was ended,
and it went on working. That is worse than signing on once more. `TestALatePlantsOldRevocationEndsNoNewSession`.

**Half of a plant's nodes are counted by the fleet that the running machines know.** [Forgotten enrolments now count](bugs/agent-alone-after-a-restore.md). What is left needs HQ, the running agents and half of the old nodes all to be from before the plant grew, and all others off.
Take a second run, in which the plant never grew and nothing was promoted. Every running machine has the same disk in both, and gets the same messages, so the agent gets the plan in both or in neither. In neither means that one dead node of two keeps a plant from
every plan. An empty agent whose nodes HQ has never heard of looks just like a new plant's, in the same way. The line could only be put right afterwards, by merging the plan of a node that returns, after it has served the older version.
That needs the node to keep a plan that it has replaced, and was not built. `TestAnAgentWaitsForHalfOfThePlantsNodesAlsoIfTheBackupLacksSome`.

**A download opens its window slowly on a link of seconds.** [It no longer starts over](bugs/long-link-download-starts-over.md). The rest is speed, and was not attempted.

**A replica of release 2 drops the fields that it does not know from its snapshots.** A model listed the state's new fields, and read what their absence does. This was not run on processes.
A starting replica copies the leader's log, so a field is lost only if an upgraded leader sets it, an old replica takes a snapshot, and that one then leads while another starts. None of those that decide what a line serves or whom a rollback awaits
is then less safe than in release 2. Most are set only by rollouts, which the upgrade guide has end first. A lost bar is repeated from an upgraded replica's identity folder, and a node at work in maintenance is recorded again when it is next heard.

**Publishing again does not find damage that is on every replica. Nothing was built.** A model showed it on processes. A replica answers from its last check, at most six hours old. To read gigabytes first would not fit in the 3 s that the call has,
so it needs a check in the background and a wait for it. The first download finds the damage, no node takes the bytes, and a publish then mends it. `TestPublishingAgainMendsFilesThatAreDamagedOnEveryReplica`.
