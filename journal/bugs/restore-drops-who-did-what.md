# A restore kept rollbacks and tokens, and dropped who had made them

**Found by.** A tester of the operator's tools, a model that had written none of the code.

**How it showed.** After a restore over a working HQ, an admin token had no entry in the history, and a rollback's report named the admin who had
restored.

**Cause.** Only the backup's history was kept, and withdrawals were signed anew.

**Fix.** A withdrawal keeps its author, time and reason. The replaced log's own entries follow the restore's as notes at its epoch, since marks need
the history in order. They lose their request ids, so that no retry is told that an undone change stands.

**Test.** `TestARestoreKeepsWhoDidWhatItKeeps`, which failed first.

**Cost.** The notes keep no gate's evidence.
