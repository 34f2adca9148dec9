# One node that had missed a version withdrew the next everywhere

**Found by.** A tester of the plants' data and the gate, a model that had written none of the code.

**How it showed.** A person had accepted v2's lower recall, and v3 was its equal. A node that went straight from v1 to v3 compared those two, and v3
was withdrawn.

**Cause.** The second opinion came from whatever the node last ran.

**Fix.** That version must also be the one before on the line.

**Test.** `TestANodeThatMissedAVersionDoesNotCompareAcrossIt`.

**Cost.** Such a node gives no second opinions until the next promotion.
