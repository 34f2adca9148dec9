# Tuning one line brought back another's rolled-back threshold

**Found by.** A model that had written none of the code.

**Cause.** A version that is made from a tuned one keeps its overrides. Its files differ, so no withdrawal covers it.

**Fix.** A rollout leaves out each line to which it would bring the weights and threshold of a rolled-back version, and says so. Checking in `model tune` would miss a version that was made before the rollback, or by hand.
Equal verdicts alone would be too wide a rule: on all lines but one, the rolled-back version equals the sound one before it. So a line is left out only if it has those weights, and that threshold in none of its releases.

**A wrong guess.** On reading, lines that lack a version's model name seemed to count as changed by it, so that HQ would refuse one that changes no threshold. The test passed without the fix too:
a rollout's exceptions already include those lines. The fix was taken out again, and the test stays.

**Tests.** `TestTuningOneLineBringsBackNoThresholdThatAnotherHasRolledBack`, `TestAVersionThatChangesNoThresholdOfItsOwnLinesLeavesNoneOut`.
