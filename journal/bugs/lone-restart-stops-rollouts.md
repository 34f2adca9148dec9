# A plant took no new version once one agent was dead and the other had restarted

**Found by.** A model that read the manual and the journal for admitted faults.

**How it showed.** By the manual, nodes waited with `references_copying` until a person replaced the dead agent.

**Cause.** A disk cannot show that it is old, so after each start an agent had to hear the other.

**Fix.** [The nodes keep each agent's mark](../when-an-agent-is-whole.md), and an agent that reaches both hands out sets.

**Test.** `TestAnAgentThatStartsAloneGivesASetIfItReachesTheNodesMarks` fails with the fix taken out. `TestAnAgentThatRestartsAloneStillTakesARollout` runs real processes.

**Cost.** A call to each node every minute and after changes, and a small file there. An import or removal waits up to a second for a frozen node.
