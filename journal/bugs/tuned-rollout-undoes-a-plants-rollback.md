# A running rollout of a tuned version undid a plant's rollback

**Found by.** A model that tested the operator's tools on real processes, and had written none of them.

**How it showed.** A cut-off plant rolled back v2. HQ started v2b, which differed only in another plant's threshold. It heard of the rollback in wave 1, and gave the plant v2b in wave 2.

**Cause.** Only a start asked which lines had rolled back or held the same weights and threshold.

**Fix.** Every rollback and hold asks that again. The rollout skips those lines, or is cancelled if it has no other that is required. After the promotion, such a line gets no lease for its offer, and `rollout list` says so. Nor does it get one while its plant's news is on the way into the log. `fleet apply --initial` had not asked at all, and now refuses such a version.

**Test.** `TestATunedVersionDoesNotUndoWhatACutOffPlantHasStopped` and `TestNoFirstVersionHasAThresholdThatItsPlantHasRolledBack`.

**Cost.** After a false alarm, start the file again for the skipped lines.
