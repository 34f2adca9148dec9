# Three faults of a job that runs again

**Found by** a tester of the operator's tools, a model, on processes.

| How it showed | Cause | Fix | Test, which failed first |
|---|---|---|---|
| After a restore, `rollout wait` exited 1, "cancelled", for a version that a second run had promoted | The merge ended a rollout as done only if the plan showed that very run | A later run counts too, unless a rollback may have named the version | `TestAMergeShowsAsDoneAVersionWhoseLaterRolloutPassed` |
| The job of a cancelled version took the fleet off its successor, with no `--reason` | Only a version that had been good counted as a way back | A cancelled one needs the reason too, if a later rollout has brought the line its version. It is spared no test | `TestTheJobOfACancelledRolloutReplacesNoLaterVersionWithoutAReason` |
| A finished file with a canary wave exited 2, though the manual gives its repeat as the way to reach skipped lines | Each wave had to add a line | The same file, for a version that has been good, leaves such waves out | `TestAFinishedFileReachesTheLinesThatItsLaterWavesLeftOut` |

**Cost.** A job that runs again now reaches lines that a person had skipped, as one with a single wave or the default waves always did. An `approve` of a wave that is left out passes to the next,
so that no signature is lost. If the second run turned `max_recall_drop` off and the first did not, its release looks like one that `--to` has named, and the merge leaves the rollout cancelled.
