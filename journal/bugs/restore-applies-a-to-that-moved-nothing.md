# A restore sent lines back for a `--to` that had moved none

**Found by** a tester, a model, on processes. A model made the change.

**How it showed.** HQ came back from snapshots that had v1. The lines had v2 by then, and v3 in shadow. `rollback v3 --to v1` answered that no line was on v3.
After the restore of a newer backup, both lines left v2 for v1, although v2 had never been rolled back.

**Cause.** The [attempt to keep a `--to` across a restore](restore-drops-a-rollbacks-to.md) took a line to have been moved if the replaced state had it on the named version.
That also holds for a line that had been on it all along. It lacked the rollback's own exceptions too, such as for a version in shadow.

**Fix.** The attempt is undone. HQ does not record which lines a `--to` has moved, so a further condition would be another guess, and the tester had shown two more cases that it missed.

**Test.** `TestARestoreMovesNoLineForARollbackThatHadMovedNone` failed first.

**Cost.** The older bug is open again.
