# A second table under `good` was read as `defective`

**Found by.** A model that tested the clients and connectors, on real processes.

**How it showed.** The rows of the second of two joined tables were saved the wrong way round.

**Cause.** `part,good` read as a good part called "part".

**Fix.** A row that names a part and a result as a header does refuses the file.

**Test.** `TestFilesThatCouldBeMisreadAreRefused`, which failed before for this file.

**Second look.** To find a header such as `2D code,OK`, a fix let every id with a space pass for a header's, and checked such a row no further. A model that tested it on real processes had `Workpiece,OK` among ids like `LOT7 0012` turn the labels below it round. A row is now checked first, and only then noted as a possible header. Two more files in the same test failed before. The cost is that a right file is refused if its ids have a space and a `1` or `yes` follows an `OK`, since that row looks just like such a header. `TestRightFilesThatLookJustLikeMisreadOnesImport` has that file.

**Third look.** Such a row does harm only if it would turn a yes round, as `OK` does below `NOK`. One that would not is now read as a label, as in release 2, so `OK` and `1` may mix under `ok`. If it was a header, the command says that one label fits no part. `TestIDsWithASpaceImportWhereNoHeaderCouldTurnTheirResultsRound` failed before. `NOK` and `1` under `ok` are still refused among ids with a space.
