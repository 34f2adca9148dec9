# A publish counted a copy whose sync had failed

**Found by.** A tester of the core, a model that had written none of the code, on real processes.

**How it showed.** The second copy's syncs failed for a while. The publish then exited 0, and the bytes had not been written again. The errors were injected, so the loss itself was not seen.

**Cause.** Linux marks the pages clean after a failed sync. The next attempt read them from the cache, found them sound, and synced nothing.

**Fix.** A download writes back, in place, every sound chunk that it finds from an earlier attempt. A flag for failed syncs would not outlast a restart, and removing the files could destroy a chunk's last sound copy.

**Test.** `TestAFetchWritesAgainWhatAnEarlierOneHasLeft`.

**Cost.** A repair, or a download that resumes after a restart, writes up to the whole model again, on every role. No more crosses the link.
