# One interrupted boot in a rollout took a node to the version before its good one

**Found by** a model that tested the core on real processes.

**How it showed.** A line on the candidate v3 lost power, and again while it loaded its good v2. It then served v1, unmarked, for as long as its plant was cut off.

**Cause.** One unfinished load was forgiven only to the version that the node had served last, which was still the candidate. So v2 no longer counted as having worked, and v1 did.

**Fix.** It is forgiven to any version that has worked on the node. A second in a row still counts as a failure.

**Test.** `TestOneInterruptedBootInARolloutKeepsTheGoodVersion`, which failed first.

**Cost.** A version that has worked and now kills the node gets its second try without a rest of 5 s.
