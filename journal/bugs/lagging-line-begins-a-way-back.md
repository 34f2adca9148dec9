# A lagging line lets a rollout back begin in a freeze (open)

**Found by** a tester, a model, on processes.

**How it showed.** v2 did not load on one line, which stayed on v1. Its plant was cut off, a rollout sent it back to v1, and the fleet was frozen. When the plant returned, its other line swapped to v1 at once.

**Cause.** `closedTo` takes any node that serves the rollout's version for one that has begun, also one that has been on it all along.

**Not attempted.** It was reported minutes before the last change to the code was due. `TestALineThatNeverLeftTheOlderVersionBeginsNoWayBackInAFreeze` is expected to fail.
