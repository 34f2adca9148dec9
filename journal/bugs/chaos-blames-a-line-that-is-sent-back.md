# The chaos checker blamed a node for obeying a rollout of an older version

**Found by.** A tester of the core, a model that had written none of the code.

**How it showed.** `lab chaos` exited 1 for a sound run, on seed 3.

**Cause.** The check of a step back knew only rollbacks and faults.

**Fix.** A step to the line's candidate has its cause. One without a rollout is still found.

**Test.** `TestARolloutOfAnOlderVersionIsACauseToStepBack`.

**Cost.** None.
