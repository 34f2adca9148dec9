# A held plant that waited for its window never began its wave

**Found by.** A model that tested the core on real processes, and had written none of it.

**How it showed.** A hold from an earlier rollout kept the plant shut, so the version never ran in shadow there, and no label could lift the hold.

**Cause.** [An earlier fix](window-opens-under-a-hold.md) kept plants shut for any alarm that the wave waits for.

**Fix.** Only a hold on lines that run the candidate does that.

**Test.** `TestAHeldPlantBeginsItsShadowWhenItsWindowOpens`.

**Cost.** None.
