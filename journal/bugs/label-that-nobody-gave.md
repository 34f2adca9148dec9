# A part showed a label that nobody gave

**Found by.** A model that tested the pages, on real processes.

**How it showed.** After a label, its correction and the first file again, `plant find` showed a plain label with the corrected result.

**Cause.** A contradicted label is stored as a copy of the one that stands, and the copy lacked its kind and its time.

**Fix.** It is a whole copy, and so no new label.

**Test.** `TestAContradictedLabelLeavesNoLabelThatNobodyGave`, which failed before.
