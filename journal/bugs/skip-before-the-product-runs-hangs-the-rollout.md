# A skip before the product ran hung the rollout

**Found by.** A model that tested the core, and had written none of it.

**How it showed.** A rollout waited for its product, and one line was skipped. Status then said for ever that the model "runs on *, which is not enough".

**Cause.** The waves are laid out once the product runs, and the checks for a new file refused the wave that the skip had emptied.

**Fix.** A file that has been accepted is not refused for what has left since, by a skip or a fleet file. Its empty waves are dropped, and their approvals pass to the next.

**Test.** `TestARolloutThatWaitsForItsProductOutlivesTheLinesOfAWave`.

**Cost.** None.
