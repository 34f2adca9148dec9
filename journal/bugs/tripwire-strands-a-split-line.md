# A plant's tripwire stranded a split line in the last wave

**Found by.** A reader of the manual and the journal, and a tester who then ran what it listed. Both were models that had written none of the code.

**How it showed.** A better model tripped its plant in every wave. In the last one that took a split line back, whose halves could then never be compared.

**Cause.** Each wave's trip was new, and its order binds until the wave ends.

**Fix.** A trip that labels have cleared gives no new order while the disagreement gets no worse. A new disagreement in the last wave still strands the line.
The rollout then calls a person at once, and says why.

**Test.** `TestAClearedTripStaysSoUntilTheDisagreementGrows`. It was written with the fix, and seen to fail with the fix taken out.
`TestASplitLinePassesOnceItsPlantsTripwireIsCleared` is expected to fail on what is left.

**Cost.** None.

**Tried and dropped.** Lifting the order within a wave was not built. It needs a field in the plan, a commit each way and a change to the fence, and a plant
could not issue the same order again.
