# After a restore, a skipped line went back to the candidate of a running rollout

**Found by.** A tester who checked a record of clients' requests against the promises, a model that had written none of the code.

**How it showed.** The backup was from the first wave, and a line was skipped before the second. The rollout came back paused, with that line serving
the candidate.

**Cause.** `catchUp` stopped at the first line that showed a later wave.

**Fix.** It reads all of the plan's lines first, and cancels the rollout if any of its own lacks it.

**Test.** `TestAMergeGivesASkippedLineNothing`, which failed first.

**Cost.** The rollout must be started again, with the line excepted.
