# The other agent skipped most of a restored backup

**Found by.** A model that had written none of the code, by reading it and then on real processes.

**How it showed.** Both agents had run on new disks before the restore. The other one then had 6,931 of 27,738 passes, and status said that it had copied all.

**Cause.** A new index sends a pull back to the start. But the page that told of it also offered a file, and taking that moved the pull to the file's end.

**Fix.** Such a page's offer is ignored.

**Test.** `TestTheOtherAgentCopiesAllOfARestoredBackup`.
