# A PyTorch model with a scratch buffer had every verdict marked

**Found by.** A model that tried to break the check for models that learn from parts. No release had it.

**How it showed.** A model that copies each part into a buffer before it reads it was refused as a candidate, and marked in service.

**Cause.** The runner objected to any buffer that a run changes.

**Fix.** It follows the graph, and leaves out each value of a buffer that a run fills before it reads it. The first fix knew only a buffer that is filled at once, and still objected to one that is filled in slices. Comparing two runs on one input would miss an observer that keeps a maximum.

**Test.** `TestACandidateThatWouldBeMisreadFailsItsLoadAndAGoodVersionDoesNot`.

**Cost.** None. Places that depend on the part, or that are reached through a reshaped view, count as read.
