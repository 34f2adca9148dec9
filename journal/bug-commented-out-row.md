# A row that was commented out with `#` became a label

**Found by.** A model that tested the clients and connectors, on real processes.

**How it showed.** `# 2026-03-02,A-2,l01,OK` was saved, and stood against the next day's true label.

**Cause.** Only a comment of one cell was skipped.

**Fix.** Such a row refuses the file. Ids may still begin with `#`, and so may a first column whose values all do.

**Test.** `TestFilesThatCouldBeMisreadAreRefused`, which failed before for this file.

**Tried or weighed.** Skipping the row would silently drop `#12`, where that is a row's number.
