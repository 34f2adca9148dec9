# A trace exited 0 without a whole start of a node on a read-only disk

**Found by.** A model that tested the core on real processes, and had written none of the code.

**How it showed.** The node reached no agent, judged 50 parts and was restarted on a sound disk. The trace had 1 of 51 passes and no gap.

**Cause.** Nothing kept the start, and the next one named the orderly stop before it.

**Fix.** A node whose first block reaches neither its disk nor an agent tells the other nodes. They keep the start until each agent has saved it, and traces have a `lost` gap until the node is heard again. Two boots that name the same one before them are no longer linked to it.

**Test.** `TestAStartThatOnlyAnotherNodeHeardOfIsAGap` fails with the fix taken out. The tester's script and its control pass.

**Cost.** A call between nodes, a file on them, and a field in shipments and in the history. Judging does not wait for the call, so a start that ends within about a second can still go unseen. So can one by `start-node --here` that never reaches any machine.
