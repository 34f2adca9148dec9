# A cancelled rollout of an older version went on serving

**Found by.** A model that tested the core on real processes.

**How it showed.** A line on v2 was being sent back to v1, with one agent dead and the other restarted. The rollout was cancelled, and 30 s later the
line still served v1, as `scoring_references`.

**Cause.** The agent went by the name of the version that nodes served, and so took v1 for the line's good version. The way back to v2 then looked like
a promotion that the line had missed, which an agent holds until it has heard the other.

**Fix.** A node's statement says as which release it serves a version. One that is later than the good release is a candidate, and such a node stands for
the newest good version that has worked on it and that it has not passed over, as on any other candidate.

**Test.** `TestTheWayBackFromACancelledOlderVersionIsNotHeld`, and `TestNoReferencesHoldALinesReturnFromACancelledOlderVersion`, which both failed before. The tester's script passes.

**Cost.** None known. From reading, the return still needs HQ's confirmation, and is still held if all of the line's disks are newer than the rollout.

**A one-slot node had a way of its own.** If the cancellation came between its load and its start, it served the older version, since a fallback that is
loaded comes first. It now reloads its own, as after any other cancelled candidate. `TestAOneSlotNodeDoesNotServeAnOlderCandidateThatWasCancelledAsItLoaded`
failed before. We took this for the cause of a step back that [chaos](../chaos.md) once found. It [probably was not](cancelled-way-back-is-taken-for-good.md).

**Doubts, from reading.** A node that restarts after the cancellation serves the version as the good release, and is then held as before. If a merge
gave a served version an earlier place, its node would stand for a newer one that it had loaded only to score. Neither was tried.
