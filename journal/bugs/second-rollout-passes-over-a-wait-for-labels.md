# Starting a file again put its version in service on a line where it was held

**Found by.** A model that tested the core, and had written none of it.

**How it showed.** A version was blind on a line that had sent no labels, and was rightly held there at the promotion. The operator started the file again for another, skipped line, as the manual says. The held line then served it at once, and passed 32 defects.

**Cause.** The second rollout left out the finished canary wave, so the file's later wave became wave 1, whose lines serve untried. A wait for labels covers only its own release, so it did not hold the new one.

**Fix.** The rollout records that the file's first wave is left out, and its lines then wait for their labels like those of any later wave. A line that still waits from an earlier rollout is no canary either, whatever the file says. Our first version also held a line again that labels or a person had cleared, which stalled an emergency. A model that tried to break it showed that, and such a line is now spared.

**Test.** `TestASecondRolloutMakesNoCanaryOfALineThatOwesItsLabels` failed before. The finder's script and its control pass.

**What is left.** Until the second rollout ends, status also lists the first one's wait, even once the line serves. `TestStatusListsALinesWaitOnceDuringASecondRollout` is expected to fail.

**Cost.** Such lines begin in shadow, for about ten labelled defects or until `rollout advance`. A rollout's record gains the field `past_first`.

**Since release 6.** This is fixed, and its test passes: see [one standing for each line](../one-standing.md).
