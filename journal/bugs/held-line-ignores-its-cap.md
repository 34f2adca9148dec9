# A line that had been held for long ignored its cap

**Found by.** A tester of the core, a model that had written none of the code, from reading.

**How it showed.** In the simulation, a line of one-slot nodes had no good version for ten minutes. When `--to` named one, all but its minimum left at
once, although a load took 3 s.

**Cause.** The five minutes that allow a wider cap ran from when the node heard of the withdrawal.

**Fix.** They run only while it has a version to go to.

**Test.** The scenario "a line that was held for long keeps its cap when it gets a version" of `TestLines`, and its mutant.

**Cost.** Such a line leaves the withdrawn version one node at a time, if that fits in five minutes.
