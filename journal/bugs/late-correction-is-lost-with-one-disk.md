# A confirmed correction of a reference was lost with one disk

**Found by.** A model that tested the core on real processes, and had written none of the code.

**How it showed.** The part's record had expired, and the other agent was off. After the loss of the first one's disk, the reference was defective again.

**Cause.** A node had the label's second copy, but only a label from a client was given to the references.

**Fix.** Every correction or second look that enters the log, and fits no record, is given to its reference. A failed save also keeps its changes for the next try.

**Test.** `TestALateCorrectionReachesTheReferenceOfAnAgentThatWasOff` fails with the fix taken out. The tester's script and its control pass.

**Cost.** A look into the catalog for each such label.

**Weighed.** Answering 503 until the other agent has the change would refuse corrections whenever one is down.
