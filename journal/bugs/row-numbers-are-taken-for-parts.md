# A label file's row numbers were taken for part ids

**Found by.** A model that tested the clients, and had written none of them.

**How it showed.** Under `ID,Piece,Line,Result`, the labels went to the parts 1, 2 and 3.

**Cause.** `ID` is a usual name for the part, and was set aside only beside another usual one.

**Fix.** If `ID` has only numbers and another column looks like ids, the command asks which is meant.

**Test.** `TestNumbersUnderIDAreNotTakenForPartsBesideOtherIDs`.

**Cost.** One more question for a sound file of that shape, until its mapping is saved.

**A fix that failed.** The first one asked only if every cell of the other column looked like an id of its own. A testing model passed it with two rows to a part, one no-read, or a space in the ids, and had a sound file refused for its inspector's number. Ids without a digit now count if each row has another of the same length. Beyond that, such ids look like operators' names, and the file has the bytes of a sound one.
