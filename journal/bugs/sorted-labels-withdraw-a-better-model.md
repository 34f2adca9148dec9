# A label file that was sorted by result withdrew a better model

**Found by.** A tester of the plants' data and the gate, a model that had written none of the code.

**How it showed.** A version that had lost 885 defects and gained 1,234 was withdrawn between two batches of one file.

**Cause.** The weights take each kind's labels for a fair sample. With the defects first, a kind with many good parts only seems to be labelled less often, so
its defects weigh too much.

**Fix.** What the weights add to the plain counts is unsure, except as far as the labels that say good show the same tilt, and the joint rejects are as well
labelled as the better kind. The second guards against the good parts coming first. Audits and split lines had the same fault, and have the same rule.

**Test.** `TestAFileThatIsSortedByResultWithdrawsNoBetterModel`, `TestDefectsThatComeFirstProveNoRecallUnderTheFloor` and
`TestDefectsThatComeFirstDecideNothingOnASplitLine`, each seen to fail without the fix. `TestWeightsStillProveALossWhereALabPicksByVerdict` guards it.

**Cost.** A loss is proven later where a small lab labels only half of the `reinspect` parts. With no false rejects and such a tilt, a loss of two points is
neither proven nor passed.

**Tried and dropped.** Trusting only the plain counts was dropped on paper: a lab that labels a tenth of the `reinspect` parts could then never prove a fall to
0.90. Confirming the tilt by the joint rejects' good labels failed on the bench, where the versions share few false rejects.

**Still open: both habits at once.** The gate's owner, a model, found this by reading. In shadow a lab labels all of the station's rejects and a fifth of the parts that carry `reinspect`, and sends its defects first.
A version with far fewer false rejects has lost 900 defects and gained 1,200, of which 240 have a label. It is withdrawn. No rule can mend that alone: a lab that inspects everything and reports only its finds gives the very same
counts for a version that has lost 900 and gained 240. Waiting for good labels would spare both, and so leave such a lab with no proof of a loss smaller than the version's own false rejects.
`TestALabThatPicksByVerdictAndSendsItsDefectsFirstWithdrawsNoBetterModel` is expected to fail.
