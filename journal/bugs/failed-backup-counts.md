# A backup that failed counted as taken

**Found by.** A model that tested the core, on real processes.

**How it showed.** The command failed at its last sync and left no file, and the age of the last backup went back to zero.

**Cause.** HQ noted a backup once it had sent the last byte.

**Fix.** The command says by a header that it will confirm, and does so after its sync. A plain `GET` counts as before.

**Test.** `TestABackupTokenOnlyBacksUpAndTheMetricShowsIt` and `TestABackupOfAnotherClientCountsOnceItIsSent`.

**Cost.** One more call. The age counts from the end of the backup, not its start.
