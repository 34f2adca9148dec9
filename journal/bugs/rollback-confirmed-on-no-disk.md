# A rollback was confirmed although no disk of the plant had it

**Found by.** A model that read the manual for what it admits, and one that then ran the case on real processes.

**How it showed.** With all of a plant's disks read-only, `--wait` exited 0. After a restart without the link the version served again, unmarked.

**Cause.** A node with a failed disk confirmed from memory, so that one bad disk would not hold a rollback open.

**Fix.** Each agent reports the highest epoch that it knows to be on a disk of the plant, and such a node confirms only up to that.

**Test.** `TestANodeWithAFailedDiskConfirmsOnlyWhatAnotherDiskOfItsPlantHas`.

**Cost.** The wait exits 3 until a disk takes a write. The plant can still forget the rollback, since nothing is left to remember it, but nobody is told that it is done. `TestARollbackThatNoDiskTookOutlivesThePlantsRestart` is expected to fail.

**What was tried or weighed, and dropped.** Letting each agent lower the node's figure: the two know different disks, so the confirmation would come and go.

**Second look.** A model found by reading that a node reported no less than the epoch that it stamps. It stamps a plan from memory when `--to` names a version that its saved plan lacks, and when it
boots on a failed disk. That confirmed the rollback, and also counted as the plant's copy for other nodes. It now reports only what its disk has, and the rest as unsaved.
Three readers had used the figure to mean that the node has seen the plan: an agent's wait for its plant after a boot, its count of nodes that are abreast, and HQ's test of whether a node in maintenance runs.
They now read the stamped or unsaved epoch too. `TestANodeWhoseDiskHasFailedDoesNotReportARollbackAsSaved` and, on processes, `TestANodeThatStampsAPlanFromMemoryConfirmsNoRollback` fail without the fix.
It costs a node the way forward if the only other node of its plant has a failed disk, as it did already until that one restarted.

**Why the rest has no fix.** After the restart, every disk holds just what it would hold had there been no rollback, and no message arrives. A plant that then refused the version would also refuse it after every ordinary power cut without its link, where it must keep inspecting.
