# The camera's verdicts became labels beside a column of defects' names or ticks

**Found by.** Two models, which tested the clients and the operator's tools, on real processes.

**How it showed.** Beside the camera's `Result`, an inspector's `Finding` had OK or a defect's name; beside `verdict`, `defective` had an x or nothing. Both files imported with the camera's column.

**Cause.** A column counted as a possible result only if most of its values were known words.

**Fix.** A row on which another column with a result's name says the opposite refuses the file, and so does a word such as "false call" in any column of a defective row. Naming the column ends the doubt.

**Test.** `TestFilesThatCouldBeMisreadAreRefused`, which failed before for this file.

**Cost.** An inspector's column with an unknown name and unknown words is still passed over. So is a class on a good part.

**Tried or weighed.** Making every column with a result's name a candidate would refuse files in which `Status` is open or closed, or `Defect` merely names what `Result` found.

**Second look.** A model that tested this fix on real processes had right files refused: `NULL`, a dash or `ohne` under `defect`, the camera's class `no_defect` on a missed defect, and a reworked part without a tick under `Ausschuss`. A list of words for nothing can never be whole, so a word also counts as one if most good parts have it and defective parts have others. "No defect" overrules only in a column of results or of notes, a camera's column never does, and nor does a missing tick for scrap. `TestFilesThatRelease2ReadRightlyStillImport` failed before. An unknown word under `defect` is still refused in a file without defective parts, where it could as well name an escape.

**Third look.** A model that tested the second fix on real processes had six of six files import with the camera's verdict as the label, so that the inspector's finding, sent next, was contradicted. All were refused before that fix, and release 2 imports them too. There are three causes, in `overrule.go`. `saysNothing` takes "no" and any word for an empty cell, and so `no thread`, `no_washer` and `kein Gewinde`. A defect that over half of the passed parts have, as in a list of escapes, is taken for the file's word for none. And `no defect found` overrules only in a column of results or notes, which `analysis` is not. **This is open.** `TestFilesInWhichAnInspectorOverrulesTheCameraAreRefused` is expected to fail.
