# After a restore, a closed plant got the backup's retention, and deleted its records

**Found by.** A tester of the operator's tools, a model that had written none of the code.

**How it showed.** A plant's retention was raised after the backup, and the plant then left the fleet file. The restore put the short one back.

**Cause.** The merge closed the plant with HQ's old settings, and not with those of its plan.

**Fix.** A plant that is closed after a merge has its plan's settings, and the longer of the two retentions.

**Test.** `TestAPlantThatWasClosedAfterTheBackupKeepsItsRetention`, which failed first.
