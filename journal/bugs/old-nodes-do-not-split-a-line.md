# With nodes of the first release, a split line was not split

**Found by.** A tester of the operator's tools, a model that had written none of the code.

**How it showed.** Both nodes of a one-slot line took a blind candidate, and kept it.

**Cause.** That release ignores which nodes are to keep the old version, and the hold for references.

**Fix.** HQ refuses a rollout that would split a line with such nodes, or that needs references there. It warns if it cannot tell whether a node has a model's
programs, having had no report.

**Test.** `TestNodesOfTheFirstReleaseGetNoSplitLine`. It was written with the fix, and seen to fail with the fix taken out.

**Cost.** Such a line gets no release until it is upgraded or excepted. A node that this leader has never heard is not refused.
