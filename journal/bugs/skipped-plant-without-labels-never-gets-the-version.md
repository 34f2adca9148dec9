# A skipped plant that sent no labels could never get the version

**Found by.** A model that tested the core, and had written none of it.

**How it showed.** Starting the same file again exited 2, and so did every other file.

**Cause.** Such a plant may not be in a first wave, and every line with labels had the version already.

**Fix.** `Rollout.PassedBefore` records that the version has been promoted. Its waves then need no labels beside such a plant, but keep their approvals, soak, required nodes and disagreement alarm. A late offer would have passed over the approvals. A file that runs again is also no longer refused because a required line has the version.

**Test.** `TestAFileRunsAgainForItsSkippedLines` and `TestAPlantWithoutLabelsSoaksAVersionThatHasPassedElsewhere`.

**Cost.** A field in HQ's state.

**A limit.** A version that `model tune --on` makes for such a plant alone differs only where no label comes, so no gate can try the change. To let the default waves pass it would take silence for evidence. They refuse it, and say why. A file that begins with a line that sends labels ships it. `TestAThresholdForAPlantWithoutLabelsShipsBehindALineThatHasThem`.
