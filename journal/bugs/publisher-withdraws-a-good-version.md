# A publisher could have a good version withdrawn everywhere

**Found by.** A tester who checked a record of clients' requests against the promises, a model that had written none of the code.

**How it showed.** The tester saw it in the code, and one try on processes only held the wave. In a Go test, a publisher rolled a good version out to
a further line under a limit that it cannot meet, and the gate's decision withdrew it from all lines.

**Cause.** A publisher may not roll back, but only looser criteria were guarded.

**Fix.** The gate only cancels a publisher's rollout of files that have been good, if its limits are not the defaults.

**Test.** `TestAPublishersOwnLimitsWithdrawNoGoodVersion`, which failed first. It gives HQ the gate's decision, so the bug was never shown on
processes.

**Cost.** A real loss in such a rollout leaves the version on the lines where it had passed, under their watch.
