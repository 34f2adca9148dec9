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

Two further known issues of HQ do have a fix, which has not been tried yet. An HQ from images gives out old epochs again: a start of all
replicas could leap the epoch. And an agent's join token buys a certificate for any host name: the admin could name the hosts with the token.
