# After a plant's own rollback, every later crash was a gap in that version's trace

**Found by.** A model that tested the pages, on real processes.

**How it showed.** A node crashed while it served the fallback, and the trace of the withdrawn version exited 3 for good.

**Cause.** Only HQ's withdrawals ended a version's time.

**Fix.** So does the first plan that carries the plant's own rollback. The epoch at which the plant decided would not do, since a node that never got the order has it too.

**Test.** `TestACrashAfterAPlantsOwnRollbackIsNoGapInThatVersionsTrace`, which failed before.

**Cost.** A crash before such a plan comes, as during a cut, is still named.
