# A PyTorch model with a scratch buffer had every verdict marked

**Found by.** A model that tried to break the check for models that learn from parts. No release had it.

**How it showed.** A model that copies each part into a buffer before it reads it was refused as a candidate, and marked in service.

**Cause.** The runner objected to any buffer that a run changes.

**Fix.** It leaves out a buffer whose first use in the graph overwrites all of it. Comparing two runs on one input would miss an observer that keeps a maximum.

**Test.** `TestACandidateThatWouldBeMisreadFailsItsLoadAndAGoodVersionDoesNot`.

**Cost.** None. A buffer that is filled slice by slice is still objected to.
