# A node that was off takes a missed version in a freeze: a fix, undone

**Found by** a model that tested [an earlier fix](excused-plant-changes-in-a-freeze.md) on real processes. The fix and its tester were models too. The bug is open.

**How it shows.** A plant waits on v2 for v3, in a freeze. One node has been off since v1, and v1 is rolled back. The node comes back on v3, beside mates on v2.

**Cause.** A node with no good version as old as its last one tries the others from the newest down, and does not look at the mark.

**The fix.** Where that choice fell on a missed version, the node took the one that its plant waits on. It kept the missed one wherever its author saw that the other could hold up a rollback:

- The other had failed on the node, or would have had to cross the link while the missed one was in the plant.
- The missed one was on its disk, and the disk had failed or hung, or the download reported trouble.
- It had begun to load the missed one. A download that fails now and then would otherwise cancel that load at each retry.

On processes the node then took v2, with one slot and with two, and no part went unjudged. A node that booted with only the missed version on its disk still took that.

**Why it was undone.** A tester found the case that the list lacked. A line's disks had no room for v2, but had for the small v3, which was not on them yet. After `rollback v1` in a freeze the nodes tried for v2 again and again. One stopped judging, and its mate
went on with v1 until the freeze ended. Without the fix both took v3 at once. A fourth exception would have mended that run, but the tester had three more leads of the kind, such as agents that die during the copy. A rollback that waits is worse than a good version that comes early.

**Weighed, and not built.** To list missed versions among those that the line has passed over is one line. But a node with a full disk would then wait for ever in the same way, and one that had only a missed and a passed-over version could take the one that fell short.

**Test.** `TestANodeThatWasOffLeavesAWithdrawnFallbackForTheVersionThatItsPlantWaitsOn` is expected to fail.
