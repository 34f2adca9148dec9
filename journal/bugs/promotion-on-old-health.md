# A promotion took effect after an outage of HQ, on health of any age

**Found by.** A model that tested the core in this round, on real processes.

**How it showed.** Two replicas died, and then the only canary plant. When the replicas came back, v2 was promoted at once, with its required nodes dead for 27 s and a `health_max_age` of 5 s.

**Cause.** A leader takes up to 0.6 s to notice that its followers are gone. It judged the wave in that time, and the entry waited in its log for a majority.

**Fix.** The leader has a majority confirm it before each step.

**Test.** `TestALeaderThatHasLostItsFollowersDecidesNothingForLater`. It uses another of the leader's own decisions, which needs no plant.

**Cost.** One round trip between replicas for each step. The followers can still die between that and the entry, in the milliseconds that the step takes. A log cannot let an entry lapse, and that case is the same as a promotion that was saved just before the outage.

**Second look.** Another model that tested the core got the same result on real processes by hanging the replicas' disks: v2 was promoted 41 s after its required nodes had died. The leader's confirmation needs no disk, so it passed throughout.
Before a wave passes, a majority now writes an entry that does nothing, and the gate then decides anew. That costs one more commit for each wave, and nothing for a rollback.
`TestAWavePassesOnlyByADecisionFromAfterAWrite` was written with the fix, and plays the disks; the tester's script, which hangs real ones, passes now. The milliseconds between the two writes remain, for the reason above.
