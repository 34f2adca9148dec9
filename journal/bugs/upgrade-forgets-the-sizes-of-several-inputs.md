# The upgrade forgot the sizes of a model with several inputs

**Found by.** A model that tested the clients and connectors, and had written none of them. No release had it.

**How it showed.** A node that was upgraded while a region was lost passed 150 of 150 defects unmarked.

**Cause.** Sizes are now kept under each input's name, which release 4's file lacks.

**Fix.** An input learns its sizes anew, among those that release 4 saved for its crop. The first fix gave it all of those, so inputs with one crop went on allowing each other's.

**Test.** `TestTheSizesThatRelease4SavedStillHold` and `TestEachInputLearnsWhichOfRelease4sSizesAreItsOwn`.

**Cost.** None.
