# A plant that has missed a promotion swaps in a later freeze (open)

**Found by** a tester, a model, on processes. The reasoning is a model's too.

**How it showed.** A plant was off during a rollout, and came back without one agent, or without one node, so no node could take the version. The fleet was frozen, the machine was mended, and the lines swapped in the freeze.

**Cause.** HQ takes the mark of a missed promotion off for good as soon as one node has the files, in a window and outside a freeze. Whatever holds the swap after that can end at any hour.

**Weighed, not built.** The mark cannot stay until a node serves the version, since it is what keeps nodes from doing so. To set it again when a freeze begins or a window closes, HQ must record which plants have yet to begin,
and must not mark a version that a node took after its last report. We were to make only small and sure changes, and that is neither. The plant does get a version that has passed its gate.

**Test.** `TestAFreezeHoldsAPlantThatHasAMissedVersionsFilesAndHasYetToServeIt` is expected to fail.
