# Status said that a serving line had no good version

**Found by.** A tester on real processes, a model that had written none of the code.

**How it showed.** A diverged plant served `v3`, and status advised `rollback v2 --to`.

**Cause.** HQ had taken over the plant's rollbacks, and judged the line by its own history, which had nothing else.

**Fix.** Status leaves out a line whose diverged plan still gives it a good version.

**Test.** The tracker's `diverged_good.txtar`.
