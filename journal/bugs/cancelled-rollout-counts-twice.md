# `kestrel quality` counted a cancelled rollout twice

**Found by.** A tester of the plants' data and the gate, a model that had written none of the code.

**How it showed.** A line had judged 659 parts, and the figures had 1,260.

**Cause.** HQ drops a version's totals at a cancel. A plant that was cut off sent them again, on its old plan.

**Fix.** Totals from a plan that is older than the version's rollout are passed over, unless the version is good somewhere.

**Test.** `TestTotalsOfACancelledRolloutDoNotCountAgain`. It was written with the fix, and seen to fail with the fix taken out.

**Cost.** None.
