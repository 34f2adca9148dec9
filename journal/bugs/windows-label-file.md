# A label file in Windows-1252 turned the camera's verdicts into labels

**Found by.** A model that tested the clients and connectors, on real processes.

**How it showed.** `Ergebnis` beside `Nachprüfung` was refused as ambiguous in UTF-8. As Excel's plain CSV it imported, and every false call was labelled defective.

**Cause.** The byte for ü could not be read, so the review's column was not known.

**Fix.** The known names have one letter beyond ASCII, so a byte that cannot be read matches that one, or a space. The file then gets the result of its UTF-8 form in any code page of single bytes. An id, line or class that cannot be read is refused, with the advice to save as "CSV UTF-8".

**Test.** `TestFilesThatCouldBeMisreadAreRefused`, which failed before for this file.

**Cost.** A file with a garbled class imported before where the fleet file lists no classes, and is now refused.

**Tried or weighed.** Refusing every unreadable column that holds results would have missed this file, whose values are unknown words. Refusing all unreadable names would have stopped files with `Prüfer`.
