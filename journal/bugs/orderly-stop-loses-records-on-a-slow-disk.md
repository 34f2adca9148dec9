# A node that was stopped in good order lost its last records on a slow disk

**Found by.** A model that read the manual and the journal for admitted faults, and ran this one on real processes.

**How it showed.** With the agents off and syncs of 4 s, 41 to 68 passes had no record.

**Cause.** The disk and the agents had one second together. A test had met this, and was changed in place of the node.

**Fix.** A stop waits up to a minute until the disk or an agent has the last block. The others still get only the second.

**Test.** `TestAStopWaitsUntilSomeDiskHasTheLastBlock` fails with the fix taken out. The eased test is as it was. The tester's script and its control pass.

**Cost.** A node with a frozen disk and no agent takes a minute longer to stop.

**An agent that returned in that minute** was not asked again. It now is, each second. `TestAnAgentThatReturnsWhileAStopWaitsForAFrozenDiskGetsTheLastBlock` failed before.

**What stays breaks no promise.** If no disk takes the records for a minute, the stop ends as a crash does. The boot has no last block, so traces name a `crashed` gap and exit 3. No record was confirmed as saved, and a wait without end would keep a node with a dead disk from ever restarting.
