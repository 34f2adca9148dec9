# A plant's rollback went to an agent that heard HQ and no node

**Found by.** A model that mended the plant commands noted it as a lead, from reading. It was shown with mock agents, and not on processes.

**How it showed.** One agent has lost the plant's network and the other the link, so the first has the newer plan. `plant status` showed that one, which knows nothing of the lines, and `plant rollback` gave it the order, which it could pass to no node.

**Cause.** [The choice of an agent](cut-off-agent-answers-commands.md) went by the epoch first. It had assumed that an agent which is cut off is cut off from HQ too.

**Fix.** An agent that hears any node comes before one that hears none. That goes by the nodes in its status and not by `isolated`, which an agent says only some seconds after its start.

**Test.** `TestOnlyTheAgentThatKnowsMostGetsAnOrder`, whose two new rows failed before the fix.

**Cost.** Status then shows the older plan, which is the one that the nodes have. If each agent hears some nodes, the newer plan still decides.
