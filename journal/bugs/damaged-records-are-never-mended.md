# Damaged records were never mended

**Found by.** A model that tested the plants' data and the gate, on real processes.

**How it showed.** One bit went bad at one agent. Traces met it and the agent restarted, while three machines had sound copies. When the other agent later lost its disk, some hundreds of passes were gone.

**Cause.** Only labels were scrubbed. The index said that the agent had the block, so it turned every sound copy away.

**Fix.** A log remembers the holes that any reader meets: a trace, a pull, an expiry or the scrub, which now reads records and holds too. A hole that the index was not built with condemns the index, and the new one fetches what it lacks. That happens only after a save has worked, so that an agent on a read-only disk can still trace. The segments keep their ages. A damaged hold needs no new index: the agent notes which blocks it can read, and copies the other's hold again.

**Test.** `TestDamagedRecordsAreFetchedAgain` and `TestDamagedHeldPassesAreFetchedAgain`. Both failed before.

**Cost.** One bad bit costs a rebuild and a second reading of the other agent's logs, during which this agent takes no labels, and its counts of expired records are lost. The scrub reads everything at 40 MiB/s, which works out at over 20 minutes for 50 GB and goes through the page cache; we did not measure what that does to the index. A mended hold still names a `damaged` gap at that agent, since nothing says what was in the hole.

**Tried or weighed.** On paper, we kept the index and tracked the blocks that are counted but not stored. That needs a second map and a subtraction of maps, for a rare event.

**Second look.** A model that tested this fix on real processes found a trace that exited 0 without 297 of 1,820 passes. An agent that had been off took the other's list of dropped blocks, though they were still in its own log and not in its hold. So after damage its new index vouched for them, and it fetched nothing. Now an agent holds every block that it gets from the other's hold, also one that its log still has, and also if it has yet to hear of the rollback. The scrub does the same for blocks that release 2 left in that state. `TestAnAgentThatWasOffHoldsWhatTheOtherHolds` failed before; `TestPassesThatRelease2TookForDroppedAreHeld` came with the code that it calls. Such passes are on the disk twice until the log drops them. Taking the log's blocks out of the other's list would need a subtraction of runs, whose new ends have no known time.
