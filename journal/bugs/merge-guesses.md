# A merge guessed what a plan did not say

**Found by.** A tester of the core, a model that had written none of the code.

**How it showed.** In Go tests only. A wave that one plant showed began in all of its plants, also outside their windows. With over 32 epochs lost,
HQ's new fleet file and token were undone. A refused rollback was decided anew, and withdrew its version.

**Cause.** One plan was taken to speak for all plants. Without a shared mark, the parting was put as late as it could be. Refusals were not copied.

**Fix.** Each of the wave's plants waits until its own plan shows the wave, or the rollout is resumed. A plan carries the time of its epoch, and no
later entry counts as shared. Merges and restores keep refusals.

**Test.** `TestAMergeBeginsAWaveOnlyInThePlantsThatShowIt`, `TestAMergeAfterManyEpochsUndoesNoLaterChange` and
`TestARefusedRollbackStaysRefusedAfterARestore`, which failed first.

**Cost.** A plan has 18 more bytes before compression. The time is used only when the marks do not reach back, and a clock that is behind then leaves
the old guess.

**Second look.** A tester of the fixes, a model, showed that the time in the plan was worse than the guess. With an empty HQ's clock an hour behind, the
restore that followed revived a revoked token and a retired line. The time is gone. A plan now carries the mark of its history's last fleet file: if HQ
has that one and a later one, the histories parted before the later. `TestNoClockDecidesWhereTwoHistoriesParted` failed first, and
`TestAMergeAfterManyEpochsUndoesNoLaterChange` passes unchanged. This covers less than a right clock did. A token made with no fleet file before it is
revoked again, and a fleet file is undone if the lost epochs had one too. Both are named in the history, and are a known issue.
