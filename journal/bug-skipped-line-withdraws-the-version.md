# A skipped line's labels withdrew the version from all others

**Found by.** A tester of the plants' data and the gate, a model that had written none of the code.

**How it showed.** An operator skipped a line in doubt, as status advised. Its late labels then rolled the promoted version back everywhere.

**Cause.** The line's parts stayed in the plant's watch.

**Fix.** The ledger tells each watch which lines still have the version. The others are left out of every window, detector and trip, also for labels that have
come, and the plant's sums leave again.
HQ's detector had the same fault for a skipped plant, and leaves that out.

**Test.** `TestASkippedLinesLabelsWithdrawNothing`, which was seen to fail with the fix taken out, and `TestALineThatHasLeftCountsForNothing`.

**Cost.** `kestrel quality` loses the line's labelled defects, as a negative figure in one period. Windows that are over a week old keep them.
