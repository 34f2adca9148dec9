# Two similar sizes hid a lost region

**Found by.** A model that tested the clients and connectors, and had written none of them.

**How it showed.** After a change from 64 to 68 pixels was accepted, 50 of 50 defects in frames of 128 passed unmarked.

**Cause.** Any two sizes within an eighth counted as proof that sizes vary, and then all up to twice the longest were usual.

**Fix.** Up to 16 such sizes vouch only for others within an eighth of them.

**Test.** `TestTwoSimilarSizesDoNotHideALostRegion`. `TestPartsThatAreCutOutMayHaveNewSizes` had asserted the fault, and now teaches 17 sizes.

**Cost.** A line whose first parts had few sizes marks one that differs by more.
