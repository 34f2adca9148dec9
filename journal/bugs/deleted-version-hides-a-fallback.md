# A deleted version keeps a line from a stored one below it

**Found by.** A model that tried to break a fix, and had written none of it.

**How it showed.** With v2 deleted and v1 stored, the rollbacks of v5, v4 and v3 left the line waiting for v2. `rollback v3 --to v1` freed it.

**Cause.** HQ counts v1 as the fallback, but the plan's head is v2, which nodes go on fetching.

**Fix.** None yet. Nodes could pass over a deleted release that they cannot get.

**Test.** `TestALineFallsBackPastADeletedVersion` is expected to fail.

**Cost.** None.
