# A node that was off took a missed version in a freeze

**Found by** a model that tested [an earlier fix](bug-excused-plant-changes-in-a-freeze.md) on real processes. The fix is a model's too.

**How it showed.** A plant waited on v2 for v3, in a freeze. One node had been off since v1, and v1 was rolled back. The node came back on v3, beside mates on v2.

**Cause.** A node with no good version as old as its last one tries the others from the newest down, and did not look at the mark.

**Fix.** Where that choice falls on a missed version, the node takes the one that its plant waits on. No other choice changes. It still takes the missed one wherever the other could hold up a rollback:

- The other has failed on the node, or would have to cross the link while the missed one is in the plant.
- The missed one is on its disk, and the disk has failed or hangs, or the download reports trouble.
- It has begun to load the missed one. A download that fails now and then would otherwise cancel that load at each retry.

**Tests.** `TestANodeThatWasOffLeavesAWithdrawnFallbackForTheVersionThatItsPlantWaitsOn` was expected to fail, and `TestANodeCopiesTheVersionThatItsPlantWaitsOn` failed first.
`TestNoRollbackWaitsForACopyOfTheVersionThatAPlantWaitsOn` has the exceptions, and the simulation has a scenario and a mutant. On processes the node took v3 before the fix,
and v2 after it, with one slot and with two, and no part went unjudged.

**Cost.** A node that has only the missed version on its disk, as after damage to its own, now copies a model over the LAN before it loads one. It marks its verdicts or steps aside meanwhile.
One that boots in that state begins the missed version's load before an agent has told it what the plant has, and keeps it. That is [open](open-line.md), and shown only in a Go test.

**Weighed, and not built.** To list missed versions among those that the line has passed over is one line. But a node with a full disk would then wait for ever for a version that an agent
has, and one that had only a missed and a passed-over version could take the one that fell short.
