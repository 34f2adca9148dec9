# A rollout that was started again forgot its holds

**Found by.** A tester on real processes, a model that had written none of the code.

**How it showed.** After `rollout cancel` and `rollout start`, a blind line served the version until its tripwire went off again.

**Cause.** A hold belongs to a release, and each start makes a new one.

**Fix.** [An alarm holds files](../holding-files.md).

**Test.** `TestARolloutThatIsStartedAgainKeepsItsLinesHeld`.
