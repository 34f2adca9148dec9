# Once HQ had been restored, no later version's trace was whole

**Found by.** A tester of the operator's tools, a model that had written none of the code.

**How it showed.** A version was published long after a restore, and its trace named a gap from before it existed.

**Cause.** Every version was dated from the backup for as long as HQ remembered a recovery, which is for ever.

**Fix.** That branch is gone. The versions that a restore or a merge knows of are still dated from the backup.

**Test.** `TestAVersionFromAfterARestoreIsNotDatedFromTheBackup`, which failed first.
