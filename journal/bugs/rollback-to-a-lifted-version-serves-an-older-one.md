# A rollback to a lifted version put the line on an older one

**Found by.** A tester of the core, a model that had written none of the code.

**How it showed.** v3 was held, so v2 served. In a freeze a person lifted the hold, and ran `rollback v2 --to v3`. It answered "will serve v3", and the line served v1, which passed 244 of 540 defects unmarked.

**Cause.** HQ took the line to be back on v3, and so did not move it. Its nodes needed a lease to return, and the freeze gave none.

**Fix.** A line that has not returned since a lift counts as being on the release before, for `--to`, its answer and the preview. A new line no longer inherits its neighbour's wait.

**Test.** `TestRollbackToMovesALineThatHasNotReturnedFromAHold` and `TestANewLineHasNoHoldToReturnFrom`. The preview has `TestALiftedVersionIsNoFallbackUntilTheLineHasReturnedToIt`.

**Cost.** As with any `--to`, the named version is not compared with the one that is left below it.
