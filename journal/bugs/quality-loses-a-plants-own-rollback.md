# `quality` lost the last counts of a version that a plant had rolled back

**Found by.** A model that checked its record of the core against the promises, and had written none of it.

**How it showed.** A plant rolled back v2, and took v3. HQ's leader died, and that plant's 840 labels of v2 were gone.

**Cause.** Agents [went on reporting](quality-lacks-the-last-labels.md) only the releases that HQ had withdrawn or cancelled.

**Fix.** They do so for every release that leaves their plan.

**Test.** `TestTheCountsOfAPromotedReleaseStillLeaveOnceThePlanDropsIt`.

**Cost.** Agents keep such counts an hour longer.
