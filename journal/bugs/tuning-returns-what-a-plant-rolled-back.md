# Tuning one line brought a plant the weights and threshold that it had rolled back

**Found by.** A model that tested the core, and had written none of it.

**How it showed.** p02 had rolled v2 back. A rollout of v2 with another threshold for one line of p01 took p02 too.

**Cause.** `layout.revived` let any line through that lacked the weights, and the plant's rollback had removed them.

**Fix.** A line is left out if its plant has rolled back, or an alarm holds there, a version that is the same on that line. Only after HQ's own rollback may the weights return to lines that lack them, since that may have been for the very threshold that has changed.

**Test.** `TestTuningOneLineBringsNoOtherWhatItsPlantHasRolledBackOrHolds`.

**Cost.** After a false alarm, such a line needs `model publish --from` or a lift. The answer says which.
