# When HQ's disks were full, no rollback reached any plant

**Found by.** A model that tested the core, on real processes.

**How it showed.** With three full disks the replicas exited at the next change, and again after each start. Six rollbacks exited 1, and the bad version went on judging.

**Cause.** A failed write ended `Run`. A boot writes the whole log, so it failed too, and a replica that waits to boot issued no stop order.

**Fix.** A failed write ends the Raft session and not the process. The replica boots again from memory, and tries to write its log every second. Meanwhile it is a replica that waits to boot, which now issues orders (booting-replica-issues-no-order.md). Its status names the failure. Writes run under `boltfile.Guard`, so damage that is met while it runs takes the same path.

**Test.** `TestReplicasWhoseDisksFailWaitAndLoseNothing`. `TestLeaderWhoseDiskFillsWaitsForRoomAndLosesNothing` replaces a test that expected the exit.

**Cost.** With a majority of disks full there is no leader, so status is stale and candidates fall back after `health_max_age`. `model delete` cannot make room then.

**What was tried or weighed, and dropped.** Treating a full disk as a stalled one, by retrying the batch, would keep the leader. It needs the header put back by hand, is wrong if the write failed after bbolt had switched roots, needs its own retry in the snapshot and the boot, and still ends at the limit of the backlog. Booting again is one path for all of those.

**Second look.** A model that tested this fix on real processes found that the fix had caused a bug: a pass of the gate that no disk had taken stayed in memory, and was committed when there was room again, on old health. The replica now reads its disk again, as after a crash (`TestAnEntryThatNoDiskTookIsNotCommittedWhenThereIsRoomAgain`).
