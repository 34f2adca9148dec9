# A skipped line's labels withdrew the version from all others

**Found by.** A tester of the plants' data and the gate, a model that had written none of the code.

**How it showed.** An operator skipped a line in doubt, as status advised. Its late labels then rolled the promoted version back everywhere.

**Cause.** The line's parts stayed in the plant's watch.

**Fix.** The ledger tells each watch which lines still have the version. The others are left out of every window, detector and trip, also for labels that have
come, and the plant's sums leave again.
HQ's detector had the same fault for a skipped plant, and leaves that out.

**Test.** `TestASkippedLinesLabelsWithdrawNothing`, which was seen to fail with the fix taken out, and `TestALineThatHasLeftCountsForNothing`.

**Cost.** `kestrel quality` loses the line's labelled defects, as a negative figure in one period. Windows that are over a week old keep them.

**Second look.** Another tester, a model, found that leaving a skipped plant out of HQ's detector had caused a bug: skipping a plant with gains withdrew a better model.
The detector took the fall of the fleet's totals for news. Limits on a falling allowance mended a part, but the plant's vanishing gains still cancelled those that
other plants brought in the same step, and its vanishing losses hid theirs. Now, when a plant leaves the pool, the detectors start again from the other plants' totals.
`TestASkippedPlantIsNoEvidence` failed first in both of those ways. The cost is that of a change of leader: HQ keeps the other plants' evidence, and forgets when it came.
