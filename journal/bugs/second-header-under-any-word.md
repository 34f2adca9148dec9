# With `--defective '*'`, a second header was a label

**Found by.** A model that tested the clients, and had written none of them.

**How it showed.** Two exports with their columns in another order were joined. The second header became a defective part, and the camera's verdicts below it became labels.

**Cause.** `checkHeader` looked only at rows whose result was a usual name of a column.

**Fix.** A row with no usual result is a header if it has a name of the column of parts where the id should be, or this header's name for it anywhere.

**Test.** `TestASecondHeaderIsNoLabelUnderAnyWord`.

**Cost.** A row whose id is the name of a column of parts can be taken for a header. This was read from the fix, and not measured.
