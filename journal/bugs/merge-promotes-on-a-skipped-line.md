# After a restore, a skipped line got the version that it was kept from

**Found by.** A tester of the core, a model that had written none of the code.

**How it showed.** The backup was from during a rollout, and a line was skipped after it. The merge made the version good on that line too.

**Cause.** A plan that showed the promotion made HQ promote on all the lines that the backup had in the rollout.

**Fix.** A merge only ends the rollout, and each plant's own plan gives its lines their versions. A plan that still has the version as its candidate
takes it from HQ's list, if a restore has kept that.

**Test.** `TestAMergeGivesASkippedLineNothing`, which failed first. `TestAPlantThatMissedAPromotionGetsItFromARestoreOverAWorkingHQ` holds what had
worked.

**Cost.** After lost disks, a plant that was cut off before the promotion needs the file started again. The history says so.
