# The upgrade forgot the sizes of a model with several inputs

**Found by.** A model that tested the clients and connectors, and had written none of them. No release had it.

**How it showed.** A node that was upgraded while a region was lost passed 150 of 150 defects unmarked.

**Cause.** Sizes are now kept under each input's name, which release 4's file lacks.

**Fix.** An input begins with the sizes that release 4 saved for its crop.

**Test.** `TestTheSizesThatRelease4SavedStillHold`.

**Cost.** Inputs with one crop go on allowing each other's sizes on such a line, as in release 4.
