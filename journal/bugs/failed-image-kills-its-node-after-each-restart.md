# A reference that had once failed could kill a node after each restart

**Found by.** A model that read the scoring after [another fix](passing-fault-ends-scoring.md). It was not run on real processes.

**How it showed.** In a test, a model failed on three images. After a restart one of them took the whole node down, and was handed out again after each of ten restarts. The other two were never scored.

**Cause.** Images that are lost with their node are marked, tried singly, and blamed the second time. But answers merge by rank, and a failure outranks both marks, so neither was ever written. The restart then made the failure due for another try.

**Fix.** The record of a failure counts the tries that were lost since. After one the image goes singly, and after two the failure stands as a crash does: for the rollout, and on a line of one node for good.

**Test.** `TestAnImageThatFailedAndThenKillsItsNodeIsNotTriedAfterEachRestart` failed before the fix.

**Cost.** Such an image still counts as a failure, not towards the three crashes that end a line's scoring. So each can take a node down twice, and once more in each later rollout.
