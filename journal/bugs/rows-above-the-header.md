# `plant labels` dropped the rows above a header, and exited 0

**Found by.** A model that tested the clients and connectors, on real processes.

**How it showed.** A file that was sorted with its header lost half of its rows, unnamed.

**Cause.** Whatever stood above the header was taken for a title.

**Fix.** A row there with a part and a result refuses the file.

**Test.** `TestFilesThatCouldBeMisreadAreRefused`, which failed before for this file.

**Cost.** A title that happens to have a result in the result's column is refused too.

**Second look.** A model that tested this fix on real processes had the titles `Shift,1` and `Lot result,PASS` refused. A row above the header now counts as a label only if some row below is of its kind: in whether the id has a digit, whether it has a space, and whether the row has a line. `TestFilesThatRelease2ReadRightlyStillImport` failed before. A title such as `Lot7,PASS` is still refused among ids like it, and a stray label that is unlike all others is dropped as a title.
