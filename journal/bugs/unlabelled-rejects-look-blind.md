# Labelling the `reinspect` parts first withdrew a better model

**Found by.** A tester of these fixes, a model that had written none of the code.

**How it showed.** A lab labelled the parts that only the old version rejected, 2% wrongly, before any reject. The plant withdrew the version.

**Cause.** The new rule for a blind version went by labelled defects alone, and none of its catches had a label yet.

**Fix.** A version is blind only if it also rejects next to nothing.

**Test.** `TestAVersionWhoseRejectsHaveNoLabelYetIsNotBlind`, which failed first.

**Cost.** None seen. A version that catches no defect and keeps its false rejects has no allowance to hide behind.
