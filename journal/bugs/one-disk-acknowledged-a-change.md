# HQ acknowledged a change that only one disk had

**Found by.** A tester of the core, a model that had written none of the code, on real processes.

**How it showed.** One replica's disk was full while the other two were put back from images. Later a `rollback --to` exited 0 with only the leader's disk behind it, and was lost with that disk.

**Cause.** The replica took a log and kept retrying its write, but went on reporting its older one. The others started a shorter log. Its commit index was then beyond the leader's last entry, and Raft counted its answers for entries that it never had.

**Fix.** A replica reports a log from the moment that it takes it. It takes none if a new process has called in the source's name during the copy. A leader also drops an acknowledgement beyond its own last entry. We did not boot again after a failed write, since a write that hangs never fails.

**Test.** `TestALogThatWaitsForItsDiskCountsWhenTheOthersGoBack`. `TestRandomFaultsLoseNothing` now hangs disks too, and wants a majority's files to hold each acknowledged entry. It puts back only a minority of disks, so it cannot show this bug. The two extra guards have no test of their own.

`TestAMajorityHoldsEachChangeAfterMostDisksGoBack` has the same check, and gives all replicas but one an old or empty disk. We undid the fix for it: the replica reported its older log, and the leader took any acknowledgement. Three of its four schedules then failed with "was acknowledged with only the disks". Chaos looks up each acknowledged change in the replicas' files, and has full, hung and failing disks too. At first it never put most disks back beside a full one, and so could not show this bug. Its last act now does. With the fix undone, seed 1 then failed with "HQ acknowledged call 582 ... with only the disks of [hq/3]", and it passes with the fix.

**Cost.** None in availability.
