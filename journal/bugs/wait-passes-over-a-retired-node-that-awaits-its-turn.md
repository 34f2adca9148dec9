# `rollback --wait` passes over a retired node that awaits its turn

**Open. Found by** a tester, a model, on processes.

**How it shows.** One node of a line of two is out to load its fallback, and the other is taken out of the fleet file. `--wait` exits 0 and names that node, which goes on
judging with the withdrawn version, marked, until its mate is back.

**Cause.** HQ takes a retired node to be off once its plant has the plan. A retired node now waits for its turn, so as not to stop its line.

**Why it is open.** No fix was tried. HQ keeps no reports of a node that the fleet file lacks, so it would need the agents' word that the node has stopped. To stop the node
at once would stop the line.

**Test.** `TestARollbackWaitsForARetiredNodeThatAwaitsItsTurn`, which is expected to fail. It has HQ's half only.
