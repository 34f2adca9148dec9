# `model get` and `hq init` synced too little

**Found by.** A tester of failing disks, a model that had written none of the code.

**How it showed.** A trace of its system calls showed no sync, so a power cut could leave the folder with empty files. `hq init` did not sync the name
of the file with the first admin token.

**Cause.** A plain rename.

**Fix.** `durable.RenameDir` syncs the files and folders before the rename, and the parent after it. `hq init` uses `durable.WriteFile`.

**Test.** `TestModelGetSyncsItsFilesBeforeTheyGetTheirName`, written after the fix.

**Cost.** The command waits for the disk.
