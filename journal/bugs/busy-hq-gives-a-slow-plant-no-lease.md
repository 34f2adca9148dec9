# While the epoch keeps rising, a plant on a slow link gives up its candidate

**Found by.** A model that tested the core, and had written none of it.

**How it showed.** A plant with a round trip of 1.5 s served a candidate, while other rollouts raised the epoch once a second. When `health_max_age` had passed, its nodes went back to the good version, and its wave waited. No verdict was wrong.

**Cause.** A lease needs HQ's answer to name exactly the epoch of the node's plan. There is one epoch for the fleet, and plans and answers cross the link separately, so they seldom agree.

**Fix.** In release 6, [a plant's plan has the epoch at which it last changed](../an-epoch-for-each-plant.md).

**Test.** `TestANodeGetsALeaseWhileTheEpochOutrunsItsPlantsLink`, in `lab/sim`.

**Cost.** See there.

**Still open.** A plant whose own plan changes that often gets no lease either. [What a tester found](../an-epoch-for-each-plant.md#what-a-tester-found) has the figures, and what a fix would take.
