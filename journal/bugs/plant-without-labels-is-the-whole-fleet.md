# A plant without labels stood for the whole fleet

**Found by.** `TestSteering`, the random test that a model wrote for [these rules](../steering-at-random.md).

**How it showed.** The other plants had missed a release. The next rollout waited for labels for ever. After a promotion, HQ's watch overlooked the loss of a third of the defects.

**Cause.** The fleet pools the plants with the least lag, and only that plant had none.

**Fix.** Tallies without labels set the lag only while no other does.

**Test.** `TestTheFleetPoolsThePlantsThatSendLabels`.

**Cost.** None.
