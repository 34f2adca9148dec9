# A new agent taught the nodes to pass black frames

**Found by.** A model that tested the clients and connectors on real processes.

**How it showed.** A lamp had failed, and one agent was replaced while the other was down. 2,327 of 2,560 defective parts passed unmarked.

**Cause.** The agent learnt the black frames as usual, and the nodes took its limits.

**Fix.** Nodes repeat their last guidance with their counts. An agent that is still learning inherits its limits, until the other agent's history comes or a person accepts. That history wins, however long the new one has grown.

**Test.** `TestANewAgentKeepsTheNodesLimitsUntilTheOthersHistoryComes` fails with the fix taken out. The tester's script and its control pass.

**Cost.** A field in the counts and in the stored watch. If both agents lose their disks, the limits for marks stay fixed until an acceptance, after which the watch learns anew.
