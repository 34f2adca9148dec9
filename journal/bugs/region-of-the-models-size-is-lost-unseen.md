# A camera whose region had the model's own size lost it unnoticed

**Found by.** A model that tested the clients and connectors, and had written none of them.

**How it showed.** A gray camera sent raw 32x32 frames to a 32x32 model, and then its whole sensor. 300 of 300 defects passed unmarked.

**Cause.** Such a frame counts as a finished tensor, and taught the node no size. So the whole sensor's frames were the line's first.

**Fix.** It counts among the line's sizes, unless the model crops or names other frames.

**Test.** `TestARawFrameOfTheModelsOwnSizeCountsAmongTheLinesSizes`.

**Cost.** A station that changes from finished gray UINT8 tensors to whole pictures is marked until `plant accept --forget`.
