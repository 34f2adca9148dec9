# Damaged records were never mended

**Found by.** A model that tested the plants' data and the gate, on real processes.

**How it showed.** One bit went bad at one agent. Traces met it and the agent restarted, while three machines had sound copies. When the other agent later lost its disk, some hundreds of passes were gone.

**Cause.** Only labels were scrubbed. The index said that the agent had the block, so it turned every sound copy away.

**Fix.** A log remembers the holes that any reader meets: a trace, a pull, an expiry or the scrub, which now reads records and holds too. A hole that the index was not built with condemns the index, and the new one fetches what it lacks. That happens only after a save has worked, so that an agent on a read-only disk can still trace. The segments keep their ages. A damaged hold needs no new index: the agent notes which blocks it can read, and copies the other's hold again.

**Test.** `TestDamagedRecordsAreFetchedAgain` and `TestDamagedHeldPassesAreFetchedAgain`. Both failed before.

**Cost.** One bad bit costs a rebuild and a second reading of the other agent's logs, during which this agent takes no labels, and its counts of expired records are lost. The scrub reads everything at 40 MiB/s, which works out at over 20 minutes for 50 GB and goes through the page cache; we did not measure what that does to the index. A mended hold still names a `damaged` gap at that agent, since nothing says what was in the hole.

**Tried or weighed.** On paper, we kept the index and tracked the blocks that are counted but not stored. That needs a second map and a subtraction of maps, for a rare event.
