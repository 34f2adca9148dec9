# A lost region went unmarked without `crop` or `frame`

**Found by.** A model that read the manual and the journal, and had written none of the code. Other models read the last two causes in the code.

**How it showed.** The whole sensor was shrunk to the model's input, and 20 of 20 defects passed unmarked.

**Cause.** Only crops' sizes were learned. The check also ended for good at a fifth size, and a new node learned whatever the camera then sent.

**Fix.** Every picture's size is learned. Sizes that lie close together, or over 16 of them, mean that a station cuts parts out. There only a frame twice as long as any before is marked. A new node takes its mates' sizes.

A size that first comes later may be another product's, and no frame tells that from a fault. So a person does: after `plant accept`, a model without a crop learns for another 100 frames. A model with other `tags` starts anew.

**Test.** `TestALostRegionIsDoubtedWithOrWithoutACropHoweverManySizesAreUsual`, `TestANodeThatComesWhileTheRegionIsLostTakesItsMatesSizes`.

**Cost.** A sound line whose frames take a new size marks them until it is accepted. A node asks each mate for its sizes once a minute, and `regions.json` has two more fields.
