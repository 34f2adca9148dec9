# A long `health_max_age` let a wave pass on old counts

**Found by.** A reader of the manual and the journal, and a tester who then ran what it listed. Both were models that had written none of the code.

**How it showed.** At one hour, a waived wave passed on counts that were five and a half minutes old.

**Cause.** The gate took its limit from the setting.

**Fix.** The gate's limit is at most five minutes. The setting still says how long a candidate outlasts a cut link.

**Test.** `old_counts.txtar`. It was written with the fix, and seen to fail with the fix taken out.

**Cost.** None.
