# `rollback --wait` exited 0 while a retired node judged with the version

**Found by** a tester of the core, a model, whose check of clients' requests flagged it on processes.

**How it showed.** On a line of two one-slot nodes, one was dropped from the fleet file while the other loaded its fallback. The wait ended, and the dropped node gave marked verdicts for the rest of that load.

**Cause.** A retired node used to stop at once, so HQ took it to be off as soon as its agents had the plan. A fix then made it wait for its turn. Agents report only the nodes of their roster, so HQ could not know.

**Fix.** An agent's report also names the retired nodes that it hears serve, with their versions. HQ's rollback and the plant's own wait for those that serve the withdrawn version.

**Weighed on paper, and dropped.** HQ could wait out the node's deadline, which would hold each such rollback for minutes after the node has gone.

**Cost.** A retired node that dies holds a rollback until its agents find it overdue. Agents of release 2 name no such node.

**Tests.** `TestARollbackWaitsForARetiredNodeThatAwaitsItsTurn` showed the bug before; its agents now send the new field. `TestAnAgentNamesARetiredNodeWhileItHearsItServe` was written with the fix.
