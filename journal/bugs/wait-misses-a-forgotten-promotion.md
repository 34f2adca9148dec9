# After a restore, `rollback --wait` missed a plant that had the version

**Found by** a tester, a model, on processes.

**How it showed.** After the backup, v2 became good in one plant. HQ lost its disks, and was restored while that plant was cut off. v2 was started
elsewhere and rolled back. `--wait` exited 0, and the cut-off plant went on giving unmarked verdicts of v2.

**Cause.** A version counted as possibly forgotten only until it had a rollout from after the restore. That rollout then passed for its first, whose
rollback awaits only the lines that its waves have reached.

**Fix.** The leader tells a start the lowest epoch that any plant has reported. If that is from before the restore, the rollout is marked `Again`, and its
rollback awaits every line. A plant has a later epoch only once HQ has merged its plan, or found nothing new in it.

**Considered.** `Recovery.Merged` cannot tell: a plant with nothing new is never merged, so every later canary's rollback would await the whole fleet for good.

**Tests.** `TestARollbackAwaitsAPlantThatWasUnheardSinceARestoreWhenTheRolloutStarted`, which failed first, and `TestTheLeaderKnowsNoEpochThatAnUnheardPlantHas`.

**Cost.** The reports are not replicated. In a fleet that was ever restored, a rollout that starts while the leader has never heard some plant, be that
unbuilt, has a rollback that awaits every line. Only the wait is longer.
