# The former product's model stood in unmarked

**Found by.** A tester of the clients and connectors, a model that had written none of the code.

**How it showed.** During a retooling's rollout, the new product's model overflowed on gross defects. The former product's model passed 8 of 8 with no mark.

**Cause.** Until the promotion the old model is a sound fallback, and those were not marked.

**Fix.** [Every stand-in's verdict is marked](a-new-class-is-passed-by-the-old-version.md).

**Test.** `TestAPassIsMarkedIfAnotherVersionFailedOnThePart`.

**Cost.** Marks on such parts.

**The finder's script is outdated.** Its former model always scores 0, which publishing now refuses. A corrected copy negates the input instead. It passes with its control, and fails on release 4. A checking model found it as strict.
