# `plant labels` dropped the rows above a header, and exited 0

**Found by.** A model that tested the clients and connectors, on real processes.

**How it showed.** A file that was sorted with its header lost half of its rows, unnamed.

**Cause.** Whatever stood above the header was taken for a title.

**Fix.** A row there with a part and a result refuses the file.

**Test.** `TestFilesThatCouldBeMisreadAreRefused`, which failed before for this file.

**Cost.** A title that happens to have a result in the result's column is refused too.
