# A rollout that was started again forgot its holds

**Found by.** A tester on real processes, a model that had written none of the code.

**How it showed.** After `rollout cancel` and `rollout start`, a blind line served the version until its tripwire went off again.

**Cause.** A hold belongs to a release, and each start makes a new one.

**Fix.** A start moves to its release the unanswered alarms on the same files, for the lines and plants that it takes. A copy would come back at the next start, although labels had lifted it. Such records are no longer swept while their version could return, or any other hold between the cancel and the start would have lost them. A hold that HQ first hears of after the cancel is still not recorded.

**Test.** `TestARolloutThatIsStartedAgainKeepsItsLinesHeld`.
