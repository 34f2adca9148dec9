# `hq backup --replace` overwrote a newer backup that it could not read

**Found by.** A model that checked a record of clients' requests against the promises.

**How it showed.** The last backup belonged to root, and HQ had come back from older snapshots. The nightly job exited 0, and the only copy of v2's files was gone.

**Cause.** Any failure to open or read the old file, and a newer format, counted as "no backup there".

**Fix.** Those are now refused with "move it away". A file that reads well and is no backup is still replaced.

**Test.** `TestBackupLeavesAloneAFileThatItCannotCompareWithHQ`. It uses a newer format, since root can open any file.

**Cost.** The job fails each night until somebody looks, which raises the alert on the backup's age.
