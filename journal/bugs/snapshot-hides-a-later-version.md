# A snapshot of a running plant hid a later version's parts

**Found by.** A model that tested the fix for [plants that are put back](trace-is-whole-after-images.md), on real processes. Release 2 has it too.

**How it showed.** A running plant's disks were imaged, v2 was promoted and judged parts, and the images were put back. The nodes started before the agents. The trace of v2 exited 0 without 131 of 291 passes, and after a rollback without all 156.

**Cause.** No node had restarted since the images, so HQ's starts were ones that the images knew. The records did show a crash. But a crash's gap ends at the epoch with which the next start opens, and that was the image's, from before v2.

**Fix.** With each start HQ keeps the first epoch of the newest version that the node has heard of. The start is missed unless the records, or the gap after them, reach that epoch. It counts only once the node has started again, since until then its own gap has no end. Also, a gap no longer ends below an epoch that the node is known to have reached: a node that went back alone hid its last records of the later version in the same way. That form came from reading.

**Test.** `TestAnImageOfARunningPlantHidesNoLaterVersion` was written after the fix, and each of its two cases fails with its half taken out. The tester's script exits 0 in its three forms, with the gap for all nodes. Without the fix it passed once here too, when one node had got the new plan before it shipped.

**Cost.** A commit at HQ, and the plant's list of starts on the link, for each exchange in which nodes have newly heard of a version. Not measured. A version that HQ never knew the node to have heard of, as when the link failed just after the plan came, still escapes.

**Weighed.** Keeping every epoch would cost a commit for each plant and change. Ending each crash's gap at HQ's present epoch needs nothing new, but would give a false gap to every version that came while a plant was cut off or dark.
