# A changeover left a line on two versions

**Found by.** A tester of the core, a model that had written none of the code.

**How it showed.** A node missed a rollout, and the line changed product and back. In a freeze that node stayed on the old version, unmarked, beside peers on the new one.

**Cause.** In a freeze HQ let a node follow only a peer that said it was invited, and parking a name clears that.

**Fix.** For a release that the line has taken, any node that last reported it shows that the line is on it, even one that is silent since. The invitation still decides for offers and [after a lift](an-empty-node-returns-to-a-lifted-version.md).

We did not give the lease for every taken release. A cut at the promotion can send a whole line back, and it would then swap in a freeze. We did give up one old rule: peers now follow a node on a new disk to a release that their line has taken, since the other choice is a split line.

**Test.** `TestInAFreezeANodeFollowsItsMatesToTheReleaseThatTheLineHasTaken`, and a scenario of `TestChangeovers`. `TestInAFreezeALineFollowsOnlyANodeThatHQInvited` is now about a release that the line has not taken.

**Cost.** A lagging node swaps in a freeze.
