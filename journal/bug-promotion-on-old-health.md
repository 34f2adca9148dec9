# A promotion took effect after an outage of HQ, on health of any age

**Found by.** A model that tested the core in this round, on real processes.

**How it showed.** Two replicas died, and then the only canary plant. When the replicas came back, v2 was promoted at once, with its required nodes dead for 27 s and a `health_max_age` of 5 s.

**Cause.** A leader takes up to 0.6 s to notice that its followers are gone. It judged the wave in that time, and the entry waited in its log for a majority.

**Fix.** The leader has a majority confirm it before each step.

**Test.** `TestALeaderThatHasLostItsFollowersDecidesNothingForLater`. It uses another of the leader's own decisions, which needs no plant.

**Cost.** One round trip between replicas for each step. The followers can still die between that and the entry, in the milliseconds that the step takes. A log cannot let an entry lapse, and that case is the same as a promotion that was saved just before the outage.
