# Skip brought the skipped part back

**Found by.** A model that tested the pages, on real processes.

**How it showed.** While parts flowed, over half of 25 presses showed a part that had been skipped.

**Cause.** The address had a position in a list that is sorted by hash and grows.

**Fix.** It has a short hash of each of the last 300 skipped parts.

**Test.** `TestASkippedPartStaysSkippedAsTheQueueGrows`, written after the fix; the tester's script failed before.
