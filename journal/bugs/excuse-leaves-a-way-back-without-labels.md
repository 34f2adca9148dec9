# On a way back, an excuse left the first wave unable to pass

**Found by.** A model that tried to break [an earlier fix](way-back-waits-for-an-idle-line.md), which caused it.

**How it showed.** The wave's required line had never left the old version, and its other line was idle and so excused. That line then ran and sent 1,552 labelled defects, but the rollout said that no plant sent labels, and asked to be cancelled.

**Cause.** A plant answered for such a required line only if the wave changed a line there that was not excused. A first wave has no earlier one to borrow from.

**Fix.** If a wave that serves would have no labels otherwise, excused lines count again. Our first fix did that only for a version that no rollout had promoted. It passed our test, which went back to the initial version, and another model showed that it failed the finder's script. The test now goes back to a promoted one, and the script passes. That in turn made a first wave in shadow, which needs no labels here, wait for an idle line, as a third model showed. Sparing only that wave (`TestAWayBackThatBeginsInShadowWaitsForNoExcusedLine`) stranded a serving wave after it, so the rule is for every wave that serves, as that model proposed.

**Test.** `TestAWayBackTakesTheLabelsOfAnExcusedLineIfAServingWaveHasNoOthers` failed before.

**Cost.** If that line stays idle, the wave waits for its labels or a waiver, since nothing else could judge it.
