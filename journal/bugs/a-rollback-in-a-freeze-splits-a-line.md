# A rollback in a freeze left a line on two versions

**Found by.** A tester of the core, a model that had written none of the code.

**How it showed.** Two nodes fell back from v3 to v2. A third, which had been off, stayed on v1 for as long as the freeze lasted.

**Cause.** A fall-back clears a node's invitation, so HQ no longer saw that the line had begun v2.

**Fix.** As for [a changeover](a-changeover-splits-a-line.md).

**Test.** `TestInAFreezeANodeFollowsItsMatesToTheReleaseThatTheLineHasTaken`.

**Cost.** None beyond that.
