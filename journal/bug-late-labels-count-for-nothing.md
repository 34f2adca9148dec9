# Labels that came after three days counted for nothing

**Found by.** A reader of the manual and the journal, and a tester who then ran what it listed. Both were models that had written none of the code.

**How it showed.** After six days, 208 labels with 83 lost defects were saved, and the version stayed.

**Cause.** A watch kept three days of windows, and a plant keeps records for seven.

**Fix.** It keeps seven days. A plant with a longer retention still takes later labels that count for nothing.

**Test.** `TestLabelsCountAfterSixDays`. It was written with the fix, and seen to fail with the fix taken out. `TestLabelsCountAfterEightDays` is expected to
fail.

**Cost.** A full watch takes 2.3 times the memory, and as much more of each checkpoint.
