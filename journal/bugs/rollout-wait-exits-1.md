# `rollout wait` exited 1 for a rollout that was running

**Found by.** Two testers, of the clients and of the core, both models that had written none of the code.

**How it showed.** The job's token or sign-on ended during the wait. A job takes 1 for "rolled back or cancelled".

**Cause.** Any error without a status of its own gave 1.

**Fix.** Only the rollout's own end gives 1. Whatever else would, gives 3, and so does any error once the rollout has been seen.

**Test.** `TestOnlyTheRolloutsOwnEndMakesItsWaitExitOne`, which failed first.

**Cost.** None.
