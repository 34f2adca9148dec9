# A restore silently dropped deleted files that HQ had published again

**Found by.** A model that tested the fixes of HQ's recovery, on real processes.

**How it showed.** After `restore --replace` the version was deleted once more, and the answer did not say so.

**Cause.** The restore passed over every version that had the same files in both histories.

**Fix.** It keeps HQ's own publication of files that the restored history lists as deleted.

**Test.** `TestARestoreKeepsDeletedFilesThatHQHasPublishedAgain` failed before.

**Cost.** None.
