# `min_recall` passed a version that was under it

**Found by.** A reader of the manual and the journal, and a tester who then ran what it listed. Both were models that had written none of the code.

**How it showed.** A version with a recall of 80% passed `min_recall: 0.95` on a split line.

**Cause.** The halves stood in for the audits, because one-slot fleets had to set `min_recall` and their audits seldom decide.

**Fix.** A split line can be a canary without `min_recall`. If the file sets it, audits must prove it. A wave with only split lines must rule out three times
`max_recall_drop`, where it used to take its limit from `min_recall`.

**Test.** `TestDecide`. It was written with the fix, and not run without it; the tester's script was the failing case.

**Cost.** A one-slot fleet that keeps `min_recall` in its file now waits for audits. Without second looks it needs a person, since wrong audits outnumber the misses
(`TestASplitLineShowsMinRecallWithoutSecondLooks`, expected to fail). The bench at first dropped `min_recall` from its one-slot row, which hid that; a second reader, a model, caught it.

**No fix for audits without second looks.** In `TestASplitLineShowsMinRecallWithoutSecondLooks` a model catches 98,000 defects, and 2,040 of 2 million audited passes, out of 100 million, are labelled defective.
That is what a recall of 0.98 gives if one audit in 1,000 is wrong. It is also just what a recall of 0.49 gives if none is. A gate that passes the one passes the other, and only a second look tells them apart.
