# After a cancelled rollout, a worse model passed a line on 16 images

**Found by.** A model that tested the plants' data and the gate.

**How it showed.** A version of recall 0.80 passed against one of 0.98.

**Cause.** A part that both versions reject is credited to the older. So a cancelled candidate's catches are just the incumbent's misses, and any version gains on them. They counted as a fair sample, and so did the catches of the incumbent's twin.

**Fix.** An image that the incumbent missed counts only if an earlier version caught it, and versions are compared by their files.

**Test.** `TestAnImageCountsByTheFilesThatChoseIt`.

**What was tried or weighed, and dropped.** Counting only earlier versions that are still good. A withdrawn one's catches would then lose their gains and keep their losses, which could withdraw an equal model.
