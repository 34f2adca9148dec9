# A row that was commented out with `#` became a label

**Found by.** A model that tested the clients and connectors, on real processes.

**How it showed.** `# 2026-03-02,A-2,l01,OK` was saved, and stood against the next day's true label.

**Cause.** Only a comment of one cell was skipped.

**Fix.** Such a row refuses the file. Ids may still begin with `#`, and so may a first column whose values all do.

**Test.** `TestFilesThatCouldBeMisreadAreRefused`, which failed before for this file.

**Tried or weighed.** Skipping the row would silently drop `#12`, where that is a row's number.

**Second look.** A model that tested this fix on real processes had files refused for `#N/A` or one ticket `#812` in an unused first column. Without a space after it, a `#` now marks a row only if the rest has the form of another value in that column, as a date among dates has. `TestFilesThatRelease2ReadRightlyStillImport` failed before. `#4712` among numbers of four digits is still refused.

**Third look.** A model that tested the clients on real processes had `#10` below 8 and 9 imported, and `#McKay` below `Smith`, since neither has the form of another value. `#10` among single digits and the ticket `#812` among four are the same case, so comparing forms only moved the guess, and it is deleted. A `#` marks a row unless it begins an id, a spreadsheet's error, or every value of its column. The ticket is refused again: that costs an edit, while a wrong first label stands. The same tester had a second header, `Workpiece,OK`, saved as a label, and the ones and zeros below it read the wrong way round. A row whose id has no digit and whose result is also a column's name now refuses the file, if a yes or no follows for an id with a digit. `TestFilesThatCouldBeMisreadAreRefused` failed before for all three. A second header with a digit in an unknown name for the ids still passes for a label.

**Fourth look.** The next tester, also a model, had `#NG` and `#NB` imported: the pattern for a spreadsheet's errors took N and any capital. It now takes only `#NV` and forms such as `#N/A`, and none in the column of results. `#retest` in a column that is otherwise empty is refused, while a number there is still a ticket. An id with a space, such as `2D code`, can now be a second header's. `TestFilesThatCouldBeMisreadAreRefused` failed before for these. A tag such as `#rework` in a sparse first column now costs an edit.
