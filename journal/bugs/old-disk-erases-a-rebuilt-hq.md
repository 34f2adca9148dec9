# One replica on an old disk erased what a rebuilt HQ had acknowledged

**Found by.** A model that tested the core, on real processes.

**How it showed.** HQ was started on empty disks, and took a model, a token and a freeze. Then one replica came back on its former disk. It won the election, the three changes were gone, and the followers kept another state than the leader without a sign. After a start from snapshots, HQ had no leader at all.

**Cause.** Every founding has history 1 and begins at term 1, and snapshots use their terms again. So the boot rule, and Raft after it, took two different logs for one. The old disk had seen more elections, and so had the "better" log.

**Fix.** Two guards. While a majority runs in one history, only the running logs count (`inForce`): each of them has passed the boot rule, and together they have all that was committed. And when nobody runs, the first term is the time in milliseconds, so a disk that turns up during a later power cut is older by its terms. A log that the taken one does not continue is kept as `log.db.replaced`.

**Test.** `TestADiskOfALostClusterErasesNothingOfTheNewOne`, with the others running and with all starting together. Before the fix the first had no leader for a minute, and the second lost the acknowledged entry. `TestBootRule` has the rule.

**Cost.** Terms are now 13 digits. The second guard fails if the old HQ's clock was ahead of the new one's, and all three then start together.

**What was tried or weighed, and dropped.** The plan was to *join* whenever a majority runs, which waits for a leader. Two running replicas that cannot reach each other have none, and the third would then wait although it could be their bridge. Adopting the best running log needs no leader and is as safe.

**Second look.** A model that tested this fix on real processes found the same with a disk of an HQ that had once been restored. Its history had the higher number, so after a power cut two current replicas were "stuck", and the `force-start` that they advised lost their changes. Now a majority's history also counts if it has the latest entry of all, and a restore takes its term from the clock too. Ranking all histories by term was dropped: a restore by release 2 onto empty disks has a low one. `TestBootRule` has the case.

**Random faults.** `TestRandomFaultsLoseNothing` now begins with a cluster that is then lost, whose disks turn up among the old ones. Any number of disks also fill up, and some of the failing writes reach the disk
all the same. 120 schedules passed under the race detector, so these draws found nothing new.
