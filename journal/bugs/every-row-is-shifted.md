# A label file whose every row had a cell too many was read shifted

**Found by.** A model that tested the clients and connectors, and had written none of them.

**How it showed.** With a decimal comma in each row and an empty last column, three defects were saved as good.

**Cause.** [The earlier fix](shifted-row-is-misread.md) took a surplus in every row for trailing separators.

**Fix.** Such a file is refused if the shift would give a row the opposite result.

**Test.** `TestAFileWhoseEveryRowMayBeShiftedToAnotherResultIsRefused` failed before.

**Cost.** A sound file with trailing separators, free text before its result and a result-like cell after it must lose those separators.
