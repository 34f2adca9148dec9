# One bad sector kept a node or an agent down for good

**Found by.** A model that tested the core, with I/O errors put into real processes.

**How it showed.** A machine exited at every start if it could not read its memory, its history or a log's newest segment. With zeros in the same file it started.

**Cause.** Callers mended only a wrong checksum, and a real disk reports most damage as an I/O error.

**Fix.** `durable.ReadAround` turns the pages that cannot be read into zeros. A register keeps its other half and is made anew, and a segment keeps its other entries. A tail that cannot be read is not cut off.

**Test.** `TestAFileWithABadSectorIsDamaged` and `TestASegmentThatCannotBeReadIsDamageAndNoTornTail`, which failed before, and `TestABadSectorCostsOnlyItsPage`.

**Cost.** An error that passes is taken for damage too, which can cost a rebuild of the index.
