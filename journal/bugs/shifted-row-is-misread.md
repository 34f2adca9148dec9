# A label file's row with a cell too many was read shifted

**Found by.** A model that tested the clients and connectors, and had written none of them.

**How it showed.** Rows by `Smith, Ann`, without quotes and with an empty last column, gave the camera's OK for the result. 10 of 10 escapes were saved as good.

**Cause.** Surplus cells were refused only if they had text.

**Fix.** An empty one is refused too if other rows are shorter, free text comes before the part or result, and something after them.

**Test.** `TestARowThatASeparatorHasShiftedIsRefusedAlsoIfItsLastCellIsEmpty`.

**Cost.** A sound file of that shape must lose its stray separator.
