# The guess at how many views a part has failed both ways

**Found by.** A model that tested the plants' data and the gate, on real processes.

**How it showed.** One "NOREAD" sent 50 times switched off the check for a fast counter, so defects counted as caught by another lap's rejects. And the first tray through four cameras in turn had most of its labels refused.

**Cause.** The usual number of views was the most that any one id had had. A line's first parts have no usual number yet.

**Fix.** It takes two ids to raise that number. **The first tray is not fixed.** Until a new id comes, a tray at its fourth camera and a counter in its fourth lap give the same records, and refusing labels is the safe side. Taking the decision back later would need every view's judgement, which the index does not keep.

**Test.** `TestOneIDThatKeepsComingDoesNotHideAFastCounter`, which failed before. `TestAFirstTrayThroughFourCamerasTakesItsLabels` is expected to fail.

**Cost.** Two different words for no read still raise the number. A number that was raised before this change stays until the index is rebuilt.
