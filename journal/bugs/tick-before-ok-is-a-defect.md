# `--defective '*'` read a tick as a defect

**Found by.** A model that tried to break the fixes of label files. It was a lead, and the test below showed it.

**How it showed.** `✓ OK` and `✔` were saved as defective.

**Cause.** The word for a result was looked for only at the very start of a cell.

**Fix.** Marks before it are skipped, and `*` covers no cell with a tick, so the import asks.

**Test.** `TestAColumnOrWordThatMayMeanTheOppositeIsAskedAbout`.

**Cost.** A plant that ticks its defects must name the tick with `--defective`.
