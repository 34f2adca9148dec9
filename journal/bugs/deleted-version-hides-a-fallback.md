# A deleted version keeps a line from a stored one below it

**Found by.** A model that tried to break a fix, and had written none of it.

**How it showed.** With v2 deleted and v1 stored, the rollbacks of v5, v4 and v3 left the line waiting for v2. `rollback v3 --to v1` freed it.

**Cause.** HQ counts v1 as the fallback, but the plan's head is v2, which nodes go on fetching.

**Fix.** None yet.

**An attempt that was not landed.** By the code, nodes already fall back to the newest good version that their plant has. So agents fetched the first stored one below a deleted head, and put deleted ones last in their queue. A test of that rule failed before and passed after. But no run on real processes reached the bug before time ran out. In the first, HQ still served the deleted files, since it pins new bytes for ten minutes. Two more timed out waiting for the files to go, one of them after a restart of HQ. It would also only narrow the bug: the head stays v2, which nodes take before any later offer.

**Test.** `TestALineFallsBackPastADeletedVersion` is expected to fail.

**Cost.** None.

**Since release 6.** This is fixed, and its test passes: see [one standing for each line](../one-standing.md).
