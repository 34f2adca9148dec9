# `rollback --to` brought back a threshold that was rolled back

**Found by.** A model that tested the core of release 4 left it as a lead, and the model that fixed it showed it in a test of the rules.

**How it showed.** v3 was tuned from v2, whose threshold for one line had been rolled back. v3's rollout left that line out, but `rollback v4 --to v3` gave it v3.

**Cause.** Only rollouts asked.

**Fix.** `--to` asks the same rule, and names the line.

**Test.** `TestRollbackToBringsBackNoThresholdThatWasRolledBack`.

**Cost.** None.
