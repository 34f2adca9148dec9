# Where ids came round within ten minutes, parts got each other's pictures and labels

**Found by.** A model that tested the clients and connectors, and had written none of them.

**How it showed.** On 100 carriers, the queue showed an earlier lap's picture for 5 of 5 cracks. Of 20 cracks and 20 false rejects that were rightly labelled, the references had no defect, and 10 cracks as good.

**Cause.** The ledger had split such an id into a part for each verdict. The references and the nodes' held images still took all within ten minutes for one part.

**Fix.** A finding and its reference record that the part is alone, and one rule, `part.Same`, then asks for the exact time. A reference that was collected before the split is disputed.

**Test.** `TestEachLapOfAnIDHasItsOwnImageAndLabel`.

**Cost.** A field in the catalog and in the question to a node, which release 4 ignores. A queue's picture takes a look-up in the index.
