# A trace exited 0 without the passes of a node that a spare had replaced

**Found by.** A model that tested the operator's tools on real processes.

**How it showed.** An agent on an empty disk had 0 of the dead node's 100 passes, and named no gap.

**Cause.** A machine counted as a replacement only if it began after the revocation. A spare judges before that.

**Fix.** It also counts as one if it has run on to the revocation's epoch.

**Test.** `TestASpareThatJudgedBeforeHQRatifiedItIsNotTakenForTheFirstMachine` fails with the fix taken out. The tester's script and its control pass.

**Cost.** None.

**Before HQ has ratified the spare,** that rule named no gap. The agent now counts the spares of each name, from the plant's orders and the callers' certificates. Unless its records have the first starts of more machines than that, the time before the first is a gap. `TestASpareThatHQHasNotRatifiedIsNotTakenForTheFirstMachine` failed before. Until an admitted spare has shipped, the name's first version gets that gap needlessly.
