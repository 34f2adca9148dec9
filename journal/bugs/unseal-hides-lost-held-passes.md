# Unsealing hid the loss of held passes

**Found by.** A model that had written none of the code, by reading it and then on real processes.

**How it showed.** After `plant unseal`, the trace of a withdrawn version lacked the passes of a damaged file, and named no gap.

**Cause.** The hole was the only sign of that loss, and unsealing copied only what was sound. It also cleared the list that shows a missing file.

**Fix.** It first notes either loss in the history.

**Test.** `TestUnsealingHidesNoLossOfHeldPasses`.
