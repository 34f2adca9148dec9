# A label file whose every row had a cell too many was read shifted

**Found by.** A model that tested the clients and connectors, and had written none of them.

**How it showed.** With a decimal comma in each row and an empty last column, three defects were saved as good.

**Cause.** [The earlier fix](shifted-row-is-misread.md) took a surplus in every row for trailing separators.

**Fix.** Such a file is refused if the shift would give a row the opposite result.

The first version of the fix ignored mapped words, and tried only a shift by the whole surplus. A model that tried to break it misread a file each way, and found that its advice, quotes, cannot help a sound file. Now every shift is tried, with the mapping's words, and the message has both remedies.
A program that also leaves out its empty last cell writes the bytes of a sound file, so that is a limit.

**Tests.** `TestAFileWhoseEveryRowMayBeShiftedToAnotherResultIsRefused` and `TestTheAdviceOnASeparatorAtTheEndOfEachRowGetsASoundFileRead` failed before.

**Cost.** A sound file with trailing separators, free text before its result and a result-like cell after it is refused until its header ends with a separator too. Release 4 read it. We kept this, since the bytes are ambiguous, and the old bug saved defects as good.
