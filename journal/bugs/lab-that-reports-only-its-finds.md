# A lab that reported only its finds got a better model withdrawn, and a worse one passed

**Found by.** A reader of the manual and the journal, and a tester who then ran what it listed. Both were models that had written none of the code.

**How it showed.** A model that lost 38 defects and gained 41 was withdrawn. One that lost 126 and gained 34 was promoted. No alert was raised.

**Cause.** As for [a sorted file](sorted-labels-withdraw-a-better-model.md), but for good.

**Fix.** The same rule, and its mirror: gains that rest only on unconfirmed weights pass nothing. Unlabelled rejects count as good in the test of a rise, and an
alert asks for the parts found good.

**Test.** `TestALabThatReportsOnlyItsFindsPassesNoWorseModel`. It was written with the fix, and seen to fail with the fix taken out.

**Cost.** A sound model may wait for such a lab until a person waives the wave.

**Tried and dropped.** Putting those gains into `UnsureFor` withdrew a model on the plain counts, because the detector leaves unsure gains out too. They have
their own field, which only a pass reads.
