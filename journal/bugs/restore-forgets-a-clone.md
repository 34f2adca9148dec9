# Restoring a newer backup dropped a finding of a clone

**Found by.** A model that tested the operator's tools, on real processes.

**How it showed.** HQ came back from snapshots, and the newer backup was restored over it. The backup knew that two machines had run with one key. The alarm was gone, and `rollback --wait` exited 0.

**Cause.** Of two records of one key, a restore took the running HQ's whole.

**Fix.** A key counts as cloned if either side says so.

**Test.** `TestARestoreKeepsACloneThatEitherSideHasFound`, which failed first.

**Cost.** None.
