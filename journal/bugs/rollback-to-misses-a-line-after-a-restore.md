# After a restore, `rollback --to` missed the lines that needed it

**Found by.** A tester of the fixes, who saw it once, and the author of the earlier fixes, from reading. Both are models.

**How it showed.** A line was held on a withdrawn version that the backup did not list for it. `rollback --to` said that no line was on that version.
In Go tests, a merge left such a line with no remedy named, and a restore lost the `--to` for a line that the backup lacked.

**Cause.** `--to` moves the lines whose lists have the version. A plan leaves out what HQ has withdrawn, and a merge dropped the rest of what was.

**Fix.** A line with no good version also moves if its nodes report that they serve the withdrawn one. A merge that leaves a line nothing keeps its
withdrawn versions listed. If a rollback of the newest had named a version while HQ did not know that the line had it, the merge gives it that version.

**Test.** `TestARollbackMovesAHeldLineThatServesAVersionWhichHQHasForgotten`, `TestALineThatAMergeLeavesWithNothingTakesTheVersionThatARollbackNames`
and `TestARestoreKeepsTheVersionThatARollbackNamedForALineThatTheBackupLacks`, which failed first. None was played on processes.

**Cost.** A line whose nodes have restarted serves nothing, so its reports name no version. It needs the command that `kestrel status` gives.
