# A restore dropped the backup's starts of nodes, and a trace exited 0 without parts

**Found by.** A model that tested the operator's tools, on real processes.

**How it showed.** HQ and a plant were put back from images, and HQ was restored from a later backup. `plant trace` exited 0 and lacked about 160 of 208 passes. The same happened on empty disks, if the plant had called before the restore.

**Cause.** For each plant, the restore took the replaced state's starts for later than the backup's. An old disk's are older, and an empty HQ has only what the plant that was put back has just told it.

**Fix.** HQ does not guess which is later. A start of the backup that differs is kept as missed, and the agents drop it if their records have it.

**Test.** `TestARestoreOverOlderStartsKeepsThoseOfTheBackupToo`, which failed first.

**Cost.** A backup from more than 1,000 starts of a node ago leaves a false gap, as it already did on empty disks.

**What was tried or weighed, and dropped.** Taking the replaced starts only if that state continues the backup's history. Starts are not in the history, so an old disk can have all of it and still lack them.
