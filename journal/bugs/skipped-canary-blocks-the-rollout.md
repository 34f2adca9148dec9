# A skipped canary's labels went on blocking its rollout

**Found by.** A model that tested the core, and had written none of it.

**How it showed.** The next wave waited on the skipped line's 12 cracks, until HQ's leader was killed.

**Cause.** A plant stops sending a wave once its only line in it has left, and the leader's pool kept the last tally.

**Fix.** A plant's wave counts only if a line that is still in the rollout has a tally of it.

**Test.** `TestAPlantsWaveCountsForNothingOnceItsLinesAreSkipped`.

**Cost.** None.
