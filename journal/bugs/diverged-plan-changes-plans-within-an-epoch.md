# A diverged plant's plan changed the other plans within one epoch

**Found by.** A model that ran `TestRandomCommands` with more rollouts in its mix of commands. It was not shown on real processes.

**How it showed.** HQ had lost a version, and knew its rollback only by name. A diverged plant then showed a plan with its files. Every plan now listed those as withdrawn, in the same epoch, so no plant fetched that.

**Cause.** `keepLostVersions` recorded the files first, so `buryWithdrawals` saw nothing new, and began no epoch.

**Fix.** It begins one.

**Test.** `TestLearningTheFilesOfAWithdrawnNameBeginsAnEpoch` failed before.

**Cost.** None.
