# Chaos blamed a node that had rightly gone back

**Found by** [chaos](chaos.md#the-same-two-seeds-later), in one of eight runs of seed 3. A model then looked for the cause.

**How it showed.** "p01/l02/n1 left the good v10 for the older v9, without cause". The record was lost. We guessed that a racing operator had rolled out v9 and that it was cancelled
while the node loaded it, found [a bug that fits](bug-cancelled-send-back-keeps-serving.md), and mended that. Later runs passed, as most earlier ones had.

**Aiming at it.** A throwaway build of chaos had no faults and one operator. That promoted v2 and v3, and then for 150 s kept starting v2 and cancelling it 0.2 to 0.9 s later.
Its nodes printed whether they took v2 as the candidate or as a fallback. One run each, on a busy machine:

| Build | Tries | Starts of v2 as the candidate | As a fallback, which is that bug | Breaches | Of those, on a fallback |
|---|---|---|---|---|---|
| Without that fix | 71 | 646 | 137 | 40 | 1 |
| With it | 72 | 662 | 0 | 38 | 0 |

So the fix works, and the breach had almost nothing to do with it. All 78 were on one-slot nodes.

**Cause.** The check was wrong. A one-slot node refuses parts while it swaps, and stations then avoid it for 0.2 s. It starts the older candidate with HQ's word, the cancellation arrives,
and its first verdict carries that epoch. The version is good and the one that it last served, so it may go on until its turn to swap again. The check accepted
a rollout as a cause only at the epoch of that first verdict.

**Fix.** The check accepts a rollout between the node's two verdicts, unless a verdict or a report shows that the node had the cancellation before it served the version. Both records then have no breach.

**Test.** `TestACancelledRolloutIsACauseToStepBackOnlyUntilTheNodeKnows`, whose three sound histories failed first.

**Cost.** The check no longer sees the one real fault in 137 that it saw: to a station the two look the same. A test of the rules holds that fix.

**What is inferred.** That the lost run had this cause. Its message, its kind of node and its seed's operators fit, and no fault is needed.

**Lesson.** Runs that pass say little about a failure that comes once in eight. Five minutes of aiming at the guess settled it.
