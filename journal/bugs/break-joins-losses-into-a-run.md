# A line that worked in bursts was watched far more slowly

**Found by.** A tester who ran what the manual admits, and left this as a lead. It was a model that had written none of the code.

**How it showed.** With parts in one burst, 382 lost defects of 1,009 labels withdrew nothing.

**Cause.** The gap within a run is 48 parts at the window's mean pace, which included its breaks. Separate losses then counted as one.

**Fix.** The pace leaves out each ten seconds without a part, except on slow lines.

**Test.** `TestABreakJoinsNoLossesIntoARun`, which failed first. The tester's own case, at thousands of parts a second, was not run.

**Cost.** None seen.
