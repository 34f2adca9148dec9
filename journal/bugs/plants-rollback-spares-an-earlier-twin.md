# A plant's rollback spared files that had been published again before it

**Found by.** A model that tested the operator's tools, on real processes.

**How it showed.** After a false alarm in p01, v2 was published again as v2b. Later p02 rolled v2 back for a real fault. A repeated start of v2b then gave p02 the same files, and their verdicts were unmarked.

**Cause.** The plant named only the twins in its own plan, and HQ ended only the generation that the plant had named. HQ's own rollbacks and holds take every generation so far.

**Fix.** When HQ first hears a plant's rollback, it records one of the files' latest generation too. Files that are published again after that stay free.

**Test.** `TestAPlantsRollbackEndsTheFilesThatWerePublishedAgainBeforeIt` failed before. The tester's script passes.

**Cost.** If two plants have the same false alarm, and HQ hears the second only after the files were published again, that plant needs one more name.
