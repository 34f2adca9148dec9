# On a line with two cameras, a defect that one node rejected counted as missed

**Found by.** A model that tested the plants' data and the gate, on real processes.

**How it showed.** A version that rejected 99.9% of the defects was withdrawn for missing over half. A split line was said to reject all good parts.

**Cause.** A view that both versions passed outranked a reject on a node that had only one version. On a split line, the first view decided the half, and one camera always came first.

**Fix.** Views have one order, whichever comes first: a reject, then a view that both versions saw, then a half chosen by the id's hash. A part that only a lone version rejects leaves the comparison.

**Test.** `TestAPartThatAnotherCameraRejectsIsNoMiss` and `TestBothHalvesOfASplitLineGetTheirShareOfGoodParts`. Both failed before.

**Cost.** Such lines give fewer compared defects. A defect that only the lone incumbent saw, and missed, still counts as missed by both.

**Tried or weighed.** Comparing a part only if both versions saw all of its views is exact, but a station that deals views in turn would then never give a comparison in a shadow wave.
