# A line that missed a rollout served the version unscored

**Found by.** A model that tested the plants' data and the gate, and a model that checked a record of clients' requests against the promises.

**How it showed.** A line that was off, or in a plant that was cut off, came back after the promotion and served a version that misses all of its master defects.

**Cause.** Only candidates were scored, and by then the version was good.

**Fix.** A line now has a trial for each good version that is newer than the one that its nodes last served, beside its candidate's. The agent had gone by what has loaded, which scoring itself changes. A loss withdraws the version only where the line runs the one just before. Otherwise nodes pass it over, so that a later version can still come, and say `worse_on_references`. Fallbacks, boots and `rollback --to` are never held.

**Test.** `TestALineScoresAGoodVersionThatItMissed`, `TestAVersionProvenWorseHoldsUpNeitherTheNextOneNorARollback`, and `TestALineThatWasOffScoresThePromotedVersionBeforeItServesIt` on processes.

**Cost.** The line lags by its scoring time. A doubt does not hold it, since no rollout is left to waive. A node on an empty disk starts on the newest good version, and its line then counts as serving that. This is open: `TestASpareDoesNotBringItsLineAVersionThatItsReferencesHold` is expected to fail. Going by the oldest version that a node serves would keep the mates back, but would also hold every node that returns from repair until it had scored a whole set.

**What was tried or weighed, and dropped.** Holding alone was not enough: a node takes the newest good version before any candidate, so one bad release would have kept the line from all later ones.
