# An agent that was put back from an image showed HQ single labels

**Found by.** A model that read the manual and the journal for admitted faults.

**How it showed.** Ten labels had no defect. The agent went back to an older disk, and the other had lost its own. The lab sent its labels again, and ten then had one defect.

**Cause.** An old disk looks like a restart, so the agent worked its totals out a second time.

**Fix.** The record of totals has a serial number, which each receipt gives to the nodes. They save it, and repeat it in their shipments. An agent that hears a higher one than its own treats its record as [lost](../what-has-left-the-plant.md#a-lost-record). It does so too until it has heard some node, [for 20 s at most](restarted-agents-tell-no-labels-while-nodes-are-off.md).

**Weighed.** The number of the agent's run, which nodes already repeat. An image of a running agent has that too.

**Still open.** The first node that it hears may know of no later total: it has lost its disk too, or has shipped nothing since. Only HQ could then tell, if it committed every total before it answered.

**Test.** `TestANodeTellsAnAgentFromAnImageThatItsTotalsAreOld` failed before. `TestAnAgentThatIsPutBackFromAnImageOfItsDiskShowsNoSingleLabel` also empties the node, and is still expected to fail.

**Cost.** A field in shipments and receipts, and a small file that a node saves at most once a minute.
