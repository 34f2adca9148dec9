# A version was promoted under a hold that followed the waiver

**How it showed.** After a change of product the old version rejected 95% of good parts. The new one was rolled out with `max_recall_drop: off`, and waived at once.
The rollout ended as done while the old version served, in 4 of 4 runs. A model found the cause.

**Cause.** The tripwire went off a second after the waiver. A waiver answers only earlier holds, yet the wave passed. The promotion dropped `min_recall`, by which a few labelled defects would have lifted the hold.

**Fix.** Such a promotion waits for the hold, and says how to lift it. 10 of 10 runs then ended on the new version; in three, a hold was lifted first.

**Not taken.** Letting the waiver or the promotion end later holds. Without labels this version looks like a blind one, which would then serve with no watch.

**A hold that reaches HQ after the promotion** cannot be waited for. So the release itself keeps `min_recall` and its confidence, as it keeps its allowed loss, and the plant lifts by those.
We first copied them at the start, which left out a rollout that release 3 had begun. The promotion now reads them from the rollout's file, and so does the conversion of a line that release 3 has stored.
So the field needs no new version of any format: release 3 knows no holds, and if one of its replicas drops the field, the conversion follows the last replica's upgrade.
`TestASoleMinRecallOutlivesThePromotion` shows both ways, and `TestOnlyAFloorThatLabelsShowLiftsAPromotedVersionsHold` the lift.

**Test.** `TestAVersionWithoutTheComparisonIsNotPromotedUnderAHoldThatFollowedTheWaiver`.
