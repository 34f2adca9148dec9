# Held labels kept a node's records from a slow agent

**Found by.** A model that made every sync of one agent take 0.9 s.

**How it showed.** That agent had no new record of a node for minutes. Nothing was lost: the node and the other agent had them, and the slow agent did not call its counts complete.

**Cause.** The other agent gave its labels' second copy to a node after 300 ms. A node shipped records only when it held no label that the agent lacked. Each shipment of labels cost the agent a sync, during which the next labels came.
Our first guess was the agent's upkeep, which took about 4 s a round. That is only its syncs of totals and records, and its wait behind those shipments.

**Fix.** Labels that come during such a shipment go with the records. The first ones still go alone, since an agent that has just started needs them before any backlog.

**Test.** `TestAStreamOfHeldLabelsKeepsNoRecordsFromASlowAgent`. With the slow disk, the two tests of a plant that is put back took 66 to 246 s in six runs, and one gave up. Now all six pass in 59 to 68 s.
