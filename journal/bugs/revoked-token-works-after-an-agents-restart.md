# A revoked token worked again after an agent's restart

**Found by** a model that read the manual, the journal and the history of the tests. It showed it on real processes, with slow writes and a power cut.

**Cause.** An agent refused the token and reported the epoch before it had saved either.

**Fix.** The refusal still acts at once. Its answer waits up to 2 s for the disk, and status shows the epoch only once it is saved. At first the plant's status waited too, which on a failed disk would have delayed `plant rollback`. Revoked tokens now lie in the identity folder, so an old data folder revives none. `TestARevocationCountsAsHeardOnlyOnceItIsSaved` and `TestATokenEndsWithAnyPlanOrListThatRevokesItAndStaysSoAfterARestart`. The two end-to-end tests that had been made to wait for the file no longer do.

**Cost.** Up to 2 s for that answer on a slow disk, and the list in the identity folder. This was read from the fix, and not measured.
