# A restore undid a later import or removal

**Found by.** A model that tested the fixes on real processes.

**How it showed.** Masters that had been imported again as defective were good after the restore. Ten removed ones came back.

**Cause.** [The timestamps](clocks-order-references.md) ordered only an import against a removal that did not name it. All else went by a count of edits.

**Fix.** Of two states with timestamps, the later stands.

**Test.** `TestARestoreUndoesNoLaterEditOfAStateWithMoreEdits` failed before. The tester's scripts and their controls pass.

**Cost.** An import that is repeated at an agent which has missed a change of class undoes that change.

**What a tester broke.** A model showed that a later import without `--class` then erased a class that its agent had not heard of. Two standing states now share a class that only one has. Two testers then had a restore bring back a class that a removal had ended, so an entry also records the removal that it follows. `TestARepeatedImportErasesNoClassThatItsAgentHadLost`.

**States that release 4 stored** had no timestamp, and still went by their count. When a catalog or a backup is opened, each now gets [a time by which it had been made](restore-deletes-what-release-4-imported-again.md), and undoes no edit after that. `TestABackupOfRelease4UndoesNoLaterEdit` failed before. Those times are wall clocks, so [the limit on clocks](clocks-order-references.md) covers them.
