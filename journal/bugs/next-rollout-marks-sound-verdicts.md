# The next rollout makes a line mark up to 2 s of sound verdicts

**Found by.** A model that read the manual, the journal and the tests' history, and had written none of the code.

**How it shows.** A line begins a late offer just as the next rollout starts. It marks its verdicts until HQ has [recorded the take](next-rollout-loses-a-take.md).

**Cause.** A plan has one candidate for a line. The new one ends the offer, and HQ has yet to hear that the line has begun it.

**Fix.** None yet. One attempt let a node stay on the offer, under its lease. `TestReleases` then broke in 3 of 40 schedules: the node stamped, unmarked, a version that its epoch neither offers nor calls good. That is the first promise of the system, so it was taken back.
Only the plan can keep the offer. HQ would have to withhold its lease, and hear every such line, before each wave begins. That is untried. The marks are on the safe side.

**Test.** `TestTheNextRolloutLeavesALateOfferUntilTheLineHasReported`, which is marked as expected to fail.
