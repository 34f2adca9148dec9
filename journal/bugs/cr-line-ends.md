# A label file with CR line ends and one LF saved nothing, and exited 0

**Found by.** A model that tested the clients and connectors, on real processes.

**How it showed.** All of its rows were neither saved nor named.

**Cause.** CR ended a line only in a file with no LF at all, and a note of two lines has one.

**Fix.** The end of the first line decides. A CR in a file of LFs is still a scanner's, and stays in its cell.

**Test.** `TestFilesThatOnlyLookOddGiveEveryLabel`, which failed before for this file.
