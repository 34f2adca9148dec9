# A plant that counted all its records again stopped no bad version

**Found by.** A model that read the manual and the journal for admitted faults.

**How it showed.** With no sound index at either agent, the largest plant counts for over a day. Meanwhile it held and withdrew nothing, its queue had only old parts, and HQ got no counts.

**Cause.** Records are counted in the log's order, and nothing was decided before its end.

**Fix.** Unless the other agent has its counts, the agent joins the new parts and labels a second time, in an index of their own. That count holds and withdraws versions, and fills the queue. It takes only parts from ten minutes after its start, which can have no earlier view. On a line whose ids come round, it takes only labels with `judged`.

**Weighed.** [Counting the newest first](../copying-the-counts.md) in the one index. Old blocks among new ones would split sound parts, and push the live ones out.

**Still open.** That count lifts no hold and tells HQ nothing, since it lacks the earlier losses, and its totals could differ by single labels from those that have left. So the plant's waves wait, and HQ's watch of the fleet lacks the plant. For a rollout that began after its start it would be exact, but telling that is untried. A restart begins it anew.

**Test.** `TestAPlantThatCountsAgainStillStopsABadVersion` fails with the fix taken out. `TestAPlantWithNoIndexToCopyGivesTheGateItsNewestParts` is still expected to fail. It was not tried on real processes, where a count must last over ten minutes.

**Cost.** During such a count, new records are joined twice, and the second index may grow as large as the first.
