# Restoring a newer backup after a merge stopped a line, and revived a token

**Found by** a tester of the operator's tools, a model, on processes.

**How it showed.** HQ came back from Monday's snapshots, and merged a plant's plan of Wednesday. The operator then restored Tuesday's backup, as the manual advises. Wednesday's changes were undone
in the plant: a line that had been listed again was retired, a revoked token worked, and `references: none` was gone.

**Cause.** A merge copies what a plan says, and not its marks. So the plant's next plan seemed to have parted from the backup on Monday, and Tuesday's changes counted as a person's later word.

**Fix.** A plan carries the epoch of the plant's last merge. HQ takes its own changes up to that epoch for ones that the plan has, unless their times show that it cannot.

**A second way to the same end** came from the new random test, in 2 of 10,000 seeds. A restore keeps the replaced state's tokens, again without its marks. If such a token was revoked, and HQ
then went to a copy from when it was in force, it came back. Plans now list their plant's latest revoked tokens, as they did HQ's. With that, all 10,000 seeds passed.

**Weighed on paper, and dropped.** The tester suggested counting only what was changed after the restore. A plant that was cut off since Monday would then never get Tuesday's fleet file, and would
have Tuesday's tokens revoked. Nor would it cover newer snapshots in the place of a backup.

**What is left.** For a plant that never got the backup's fleet file, that file also beats one that was applied between the snapshots and the restore. The manual's last step applies the current file.
We tried letting a plan win outright if its history has leapt and has a fleet file that HQ lacks. `TestANewerBackupUndoesNoLaterFleetFileInAPlantThatNeverGotItsOwn` then passed, but in a scratch test the plant lost a token and
a promotion that only the backup had. One epoch of parting cannot say that the plan is newer in its roster and older in the rest. The change was dropped, and the test is expected to fail.

**Tests.** `TestANewerBackupUndoesNothingThatAMergeHasBroughtBack`, and `TestNoPlantGoesBackToAReplacedFleetFileOrARevokedToken`, which plays backups, snapshots, fleet files and tokens in random order. Both fail without the fix.
