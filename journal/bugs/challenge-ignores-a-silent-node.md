# A failed challenge was recorded as passed, on an earlier run's verdict

**Found by.** A model that tested the clients and connectors on real processes.

**How it showed.** The node that had missed the bad part hung before it sent the record. The command exited 0.

**Cause.** The search ignored its trace's gaps.

**Fix.** A right verdict counts only if no node of the line is unreachable, or has lost records since. Otherwise the command exits 3.

**Test.** `TestAChallengePassesOnNoVerdictThatMayBeAnEarlierRuns` fails with the fix taken out. The tester's script and its control pass.

**Cost.** A line with a dead node passes no challenge until that is in maintenance.
