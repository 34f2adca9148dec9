# A log took a second sync for proof after the first had failed

**Found by.** A model that read the code. It was not shown on a failing disk.

**How it showed.** By reading, a label could be confirmed on the retry although its page never reached this disk.

**Cause.** Linux marks the pages of a failed write as clean.

**Fix.** The log writes its unsynced bytes again before the next sync.

**Test.** `TestWhatAFailedSyncHasLeftIsWrittenAgain` fails with the fix taken out.

**Cost.** None on a sound disk.
