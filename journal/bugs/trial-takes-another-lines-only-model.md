# A trial on one line took another line's only model

**Found by.** A tester of the plants' data and the gate, a model that had written none of the code.

**How it showed.** One product's model was tried on a line of another product, and lost there. The gate withdrew it, and its own line marked every
part and judged nothing after a restart.

**Cause.** A version was spared only if it was older than the trial line's own, which is chance between two products.

**Fix.** A gate only cancels while the files are any line's only good ones. HQ looks again after every change to a plan, since a rollback can leave a
line with that one version in mid-rollout.

**Test.** `TestAGateWithdrawsNoVersionThatALineGoesBackToOrHasAlone`. Four of its five situations failed first. The fifth, a rollback in mid-rollout,
passed by the chance of the versions' order.

**Cost.** Such a version stays on its own lines after a failed trial, until a person rolls it back. Once it is promoted on the new line, the watch
there can still withdraw it everywhere.
