# A withdrawn version's passes stayed on one disk

**Found by.** A model that tested the core on real processes, and had written none of the code.

**How it showed.** An agent that was cut off during the rollback let the passes expire. When the other lost its disk, the trace had 0 of 100.

**Cause.** An agent took a block that it had dropped only while it mended a damaged hold.

**Fix.** It takes every held block that its own hold lacks, unless the version is released.

**Test.** `TestAnAgentThatHeardLateOfARollbackTakesTheHeldPassesBack` failed on the code before. The tester's script and its control pass.

**Cost.** A pass near the end of its 90 days can be held anew. An agent may go on naming an `expired` gap for passes that it has back.
