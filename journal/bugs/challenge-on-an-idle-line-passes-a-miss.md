# A challenge on an idle line passed although the bad part's last run was missed

**Found by.** A model that tested the fixes on real processes.

**How it showed.** The part was rejected, and passed 10 s later. The command exited 0.

**Cause.** [The first fix](challenge-takes-two-runs-for-two-cameras.md) skipped its check if no other part showed how many views are usual.

**Fix.** Such a challenge is refused.

**Test.** The idle line in `TestAChallengePassesOnNoVerdictThatMayBeAnEarlierRuns` failed before. The tester's script and its control pass.

**Cost.** On an idle line whose last camera passes the bad part, one more part must be run.

**What failed.** The refusal first [hid other parts' misses](doubt-hides-a-failed-challenge.md).
