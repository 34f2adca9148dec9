# A label in Latin-1 got 200, and could never reach its part

**Found by.** A model that tested the clients and connectors, on real processes.

**How it showed.** The answer was that of a label which is ahead of its record.

**Cause.** JSON had replaced the byte before the label was checked.

**Fix.** An id or class with the replacement character gets 400. So do the fields `secondLook`, `judgedAt` and `judged_at`, which were ignored, and so changed what a label meant.

**Test.** `TestALabelThatCannotMeanWhatItsSenderDidIsRefused`, which failed before.
