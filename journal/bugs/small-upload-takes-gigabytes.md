# A small malformed upload took gigabytes of a replica's memory

**Found by.** A model that tested clients, connectors and access, on real processes.

**How it showed.** By the tester's quick trial, an ONNX file of 20 MB added 1.7 GB, and a manifest of 30 MB 2.4 GB.

**Cause.** Both readers built their lists before any count was checked.

**Fix.** The ONNX reader counts each name, dimension and entry against 64 MiB, and stops there. A manifest's commas are counted before it is parsed, which bounds its elements.

**Test.** `TestAFileThatListsMillionsOfThingsIsRefusedByName` and `TestAManifestOfMillionsOfEmptyFilesIsRefusedUnread`.

**Cost.** An ONNX file with several hundred thousand weights is refused.

**What was tried or weighed, and dropped.** Counting braces misses arrays of `null` or numbers, which also make elements.
