# Two exports that were joined into one file were refused

**Found by.** A model that tested the plants' data and the gate, on real processes.

**How it showed.** The second header was read as a row with an unknown result.

**Cause.** It began with a byte-order mark, and so differed from the first.

**Fix.** Marks at the start of a line are dropped, and headers are compared without case.

**Test.** `TestFilesThatOnlyLookOddGiveEveryLabel`, which failed before for this file.
