# A restore over snapshots gave a held line its former product's model

**Found by.** A model that tested the operator's tools, by reading. The area's owner, also a model, showed it in HQ's rules, and not on processes.

**How it showed.** A line had changed its product, and its only version for the new one had been rolled back. HQ came back from older snapshots and took a change, and then the newer backup was restored.
The line's plan had the former product's model as its good version, with no mark.

**Cause.** A restore took the replaced state's versions for any line that had none. That is meant for a rollback's `--to`, but also took what the line had long lost.

**Fix.** It takes them only if the newest is from after the backup, or a rollback of one of the line's versions has named it.

**Test.** `TestARestoreOverSnapshotsGivesAHeldLineOnlyAVersionThatWasNamedForIt`, which failed first.

**Cost.** None was seen.
