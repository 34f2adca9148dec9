# A second table under `good` was read as `defective`

**Found by.** A model that tested the clients and connectors, on real processes.

**How it showed.** The rows of the second of two joined tables were saved the wrong way round.

**Cause.** `part,good` read as a good part called "part".

**Fix.** A row that names a part and a result as a header does refuses the file.

**Test.** `TestFilesThatCouldBeMisreadAreRefused`, which failed before for this file.
