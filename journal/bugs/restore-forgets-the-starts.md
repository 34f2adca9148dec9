# A restore of HQ forgot the nodes' starts, so a plant that was put back was vouched for

**Found by.** A model that tested the fixes of traces, on real processes.

**How it showed.** A plant was put back from images, and HQ restored from a backup that was taken after the last part. The trace exited 0, with 304 passes missing.

**Cause.** HQ keeps the starts beside its state, so neither a backup nor a restore had them.

**Fix.** A backup has them after its models, where earlier releases do not look. A restore prefers those of the HQ that it replaces, plant by plant.

**Test.** `TestARestoreKeepsTheStarts`, which failed first.

**Cost.** A start from a very old backup, which the agents have forgotten, would be named as a gap. A backup from before a start cannot vouch for it.
