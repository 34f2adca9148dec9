# A trace exited 0 without the passes of a node that a spare had replaced

**Found by.** A model that tested the operator's tools on real processes.

**How it showed.** An agent on an empty disk had 0 of the dead node's 100 passes, and named no gap.

**Cause.** A machine counted as a replacement only if it began after the revocation. A spare judges before that.

**Fix.** It also counts as one if it has run on to the revocation's epoch.

**Test.** `TestASpareThatJudgedBeforeHQRatifiedItIsNotTakenForTheFirstMachine` fails with the fix taken out. The tester's script and its control pass.

**Cost.** None. Until HQ has ratified the spare, an agent with none of the old machine's records still names no gap.
