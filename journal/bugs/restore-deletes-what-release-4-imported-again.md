# With one agent upgraded, a restore deleted masters that had been imported again

**Found by.** A model that tested the fixes on real processes. It was a regression of [dating release 4's edits](restore-undoes-a-later-edit.md).

**How it showed.** At the agent of release 4, twenty masters were removed, a backup was taken, and they were imported again. After its restore at the upgraded agent, neither disk had any.

**Cause.** A state of release 4 that won by its count of edits took the timestamp of the state that it replaced. More widely, a guessed date counted as much as a real one.

**Fix.** A state of release 4 stays undated. When it is loaded it gets only an upper bound, the latest time in the catalog. A dated edit after that bound outlives it. All else goes by the count, as in release 4, so a guess never makes an old state win.

**A fix that failed.** Leaving an arriving state undated, and dating it by the audit at the next load. The random test then found two more losses. An old state took the date of another reference's later edit. And a copy that release 4 had echoed passed for a later edit, which raised its count to that of the next import.

**Test.** `TestARestoreKeepsWhatAnAgentOfRelease4HasEditedSince` and the random `TestTheLastEditStandsThroughUpgradesAndRestores` failed before. The second passed 30,000 histories. The tester's script and its control pass.

**Cost.** An edit at an agent of release 4 that lacked the reference's earlier edits can lose to those, as it does in that release.
