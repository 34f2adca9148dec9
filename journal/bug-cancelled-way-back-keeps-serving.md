# A cancelled rollout of an older version goes on serving (open)

**Found by.** A model that tested the core, on processes.

**How it showed.** A line on v2 was being sent back to v1. One agent died and the other restarted, and the rollout was cancelled. After 30 s the line still served v1, as `scoring_references`.

**Cause.** v1 is also an older good version of the line. Once the candidate is gone, the way back to v2 looks like a promotion that the line has missed. An agent that has not heard the other holds every such move.

**Test.** `TestNoReferencesHoldALinesReturnFromACancelledOlderVersion` is expected to fail. It shows only the agent's half.

**What was tried or weighed, and dropped.** No fix was tried. `running` in site/scoring/trial.go compares what a node served by name alone, and could take a later `Since` for a sign of a cancelled candidate. But from reading, the node replaces that with the good release's `Since` once the candidate is gone, so it would have to remember more. A fix must also check that no merge or second promotion gives the same picture, since a wrong guess would let a version serve unscored.
