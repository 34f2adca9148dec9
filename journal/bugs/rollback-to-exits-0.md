# `rollback --to` exited 0 although lines did not get that version

**Found by.** A model that fixed the gate.

**How it showed.** A script had to read the summary for "will NOT serve".

**Cause.** The result had no field for it.

**Fix.** The result lists `left_out`, and the command then exits 1. Those are the lines that leave the version and do not get the named one. A line that ran it only in shadow, or has since moved on, had nothing to replace.

**Test.** `TestRollbackToListsTheLinesThatLeaveAndDoNotGetItsVersion`, `TestAScriptCanTellThatLinesWillNotServeTheVersionThatItNamed`.

**Cost.** A script that stops at exit 1 now stops there, although the rollback is saved. A field in results and in the history.

**An older case is outdated.** The script of [the repeated rollback](repeated-rollback-moves-lines.md) expects exit 0 where no line gets the named version. Its copy no longer checks that status.

**Second look.** A model that tried the fix showed that a repeat exited 0 if the version had been a candidate. The lines of its serving waves now count too.
