# The upgrade forgot the sizes of a model with several inputs

**Found by.** A model that tested the clients and connectors, and had written none of them. No release had it.

**How it showed.** A node that was upgraded while a region was lost passed 150 of 150 defects unmarked.

**Cause.** Sizes are now kept under each input's name, which release 4's file lacks.

**Fix.** An input learns its sizes anew, among those that release 4 saved for its crop. The first fix gave it all of those, so inputs with one crop went on allowing each other's.

**Test.** `TestTheSizesThatRelease4SavedStillHold` and `TestEachInputLearnsWhichOfRelease4sSizesAreItsOwn`.

**Cost.** If an input comes to send another's size only after its first 100 frames, that looks like a lost region, and needs `frame`.

**What a tester broke.** A model showed that any size which did not come in those frames was marked for good, as with trays. It now stays allowed unless another input has learned it.
The same model then showed the cost above. It stays, with an upgrade step, since the other choice passes defects unmarked.
