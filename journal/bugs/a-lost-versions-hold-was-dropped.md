# A hold was lost with the history that had published its version

**Found by.** A model that tested the operator's tools, on real processes.

**How it showed.** A plant held a version that passed every defect. HQ lost that stretch, and the plant rejoined. The files were published again, and `rollback --to` put them on its line, unmarked. After the plant's own rollback, the command said that the line would serve them under a new name, which it refused.

**Cause.** A hold or a plant's rollback names a version, and HQ kept it only if it had the same files under that name.

**Fix.** HQ records such files as a version without bytes, under a longer name if it has given that one to other files. A copy of the log, a restore, a diverged plant's plan and its reports all do so.

**Test.** `TestFilesThatALostHistoryHasStoppedStaySoWhenTheyArePublishedAgain` fails for holds with a part of the fix taken out. The tester's script passes in both forms, and so does its control.

**Cost.** None in availability. The name cannot be given to other files afterwards.
