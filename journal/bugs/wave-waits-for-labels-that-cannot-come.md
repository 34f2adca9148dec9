# A wave waited for labels that could not come, and asked for nobody

**Found by.** `TestSteering`, the random test that a model wrote for [these rules](../steering-at-random.md).

**How it showed.** The next plant's nodes were dead, or no required line was left in a plant with labels. `rollout list` asked for a person only after a day.

**Cause.** Only the nodes of waves that had begun counted as silent.

**Fix.** The rollout names the silent node and advises an excuse, or advises a waiver or cancellation.

**Test.** `TestAWaveThatWaitsForASilentPlantsLabelsCallsAPerson`, `TestAWaveThatNoLabelsCanJudgeCallsAPerson`.

**Cost.** None.

**Second look.** Seed 4 of `TestSteering` then found a third way, and is its test: every earlier version of a required line is held, so nothing is compared. That asks for a person too. Seed 180 found a fourth: a plant pools only its lines with the least lag, and those were dead and excused. The rollout now advises their skip. `TestAPlantThatIsJudgedOnAnExcusedLineAsksForItsSkip`.
