# One node in maintenance makes HQ refuse the default waves

**Found by.** A model that tried to break a fix, and had written none of it.

**How it showed.** A plant's only line had a two-slot node in maintenance between two with one slot. The start was refused, since nothing could judge recall there.

**Cause.** A line's halves go by its nodes' places, and both working nodes were in one half. The default waves require the line all the same.

**Fix.** At the start of the default waves, a second slot counts even in maintenance. The waves are as before. [An earlier fix was undone](line-in-maintenance-serves-untried.md).

**Test.** `TestTheDefaultWavesStartBesideALineThatMaintenanceLeavesOneHalf`.

**Cost.** If the node is not back by its plant's wave, that waits and asks a person to excuse the plant.
