# A way back that release 2 had started was watched after its promotion

**Found by** a tester, a model, by reading. It was then shown in HQ's rules, not on processes.

**How it showed.** A rollout that sends a line back is running while HQ is upgraded, against the guide's advice. After the promotion the line compared the version with the
stronger one that it had left, so the watch could withdraw it everywhere.

**Cause.** Release 2 marked the whole rollout as `SentBack`. Release 3 promotes by a mark on each line, which such a rollout lacks.

**Fix.** The promotion of a `SentBack` rollout asks again which lines go back. Their good versions are those from the start, unless a rollback has come between.

**Test.** `TestAWayBackThatRelease2StartedIsNotWatchedAfterItsPromotion`, which failed first. It clears the mark, and does not load a state of release 2.

**Cost.** Until the promotion, references still hold such a line, and the gate may cancel the rollout.
