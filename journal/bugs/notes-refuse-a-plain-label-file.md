# A plain label file was refused for its column of notes

**Found by.** A model that ran the earlier cases, and another that reviewed that work.

**How it showed.** `part,line,defective,note` with notes such as "dent in the rim" exited 2. Release 3 saved it.

**Cause.** Every column of notes counted as a second result, whatever it held.

**Fix.** Beside `defective`, which is the inspector's own finding, notes count only by their values. "false call" still refuses the file.

**Test.** `TestNotesBesideTheColumnDefectiveCountOnlyIfTheyHoldAResult`.

**A fix that failed.** The first one went by the header alone. A testing model showed that an empty column `defective` then hid notes beside `result`.

**Cost.** A note that contradicts `defective` in unknown words is ignored, as in release 3. This was read from the fix, and not measured.
