# A plant that has missed a promotion swaps in a later freeze (open)

**Found by** a tester, a model, on processes. The attempt is a model's too.

**How it showed.** A plant was off during a rollout, and came back without one agent, or without one node, so no node could take the version. The fleet was frozen, the machine was mended, and the lines swapped in the freeze.

**Cause.** HQ takes the mark of a missed promotion off for good as soon as one node has the files, in a window and outside a freeze. Whatever holds the swap after that can end at any hour.

**Built and dropped.** The mark cannot stay until a node serves the version, since it is what keeps nodes from doing so. So we had the leader set it again in a freeze or outside the window,
if the history showed that the plant had been let go, and no node served the version. The pinned test passed, as did the tracker's others. But two new cases in the tracker failed: in a freeze, the cancel of a rollout back
and the rollback of the version that the line waited on each ended the wait, and the leader at once began it again. That is the fault for which [an earlier fix](excused-plant-changes-in-a-freeze.md#why-it-was-undone) was undone, and it is worse than this one.
A whole fix needs a new record of the plants that have yet to begin, which rollbacks, restores and merges must all keep. The plant does get a version that has passed its gate.

**Test.** `TestAFreezeHoldsAPlantThatHasAMissedVersionsFilesAndHasYetToServeIt` is expected to fail.
