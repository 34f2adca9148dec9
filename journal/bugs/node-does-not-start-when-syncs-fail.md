# A node did not start on a disk whose syncs failed

**Found by.** A model that tested the core, with I/O errors put into real processes.

**How it showed.** It exited with the sync's error, although it is to start on a disk that takes no write.

**Cause.** Opening a log forgave only a read-only disk.

**Fix.** A failed cut or sync of the last segment does not fail the opening.

**Test.** `TestALogOpensAlthoughItsTailCannotBeCutOrSynced`, which failed before.

**Cost.** A torn tail that could not be cut shows as damage after a later start.
