# A trace exited 0 without a whole start of a node on a read-only disk

**Found by.** A model that tested the core on real processes, and had written none of the code.

**How it showed.** The node reached no agent, judged 50 parts and was restarted on a sound disk. The trace had 1 of 51 passes and no gap.

**Cause.** Nothing kept the start, and the next one named the orderly stop before it.

**Fix.** A node whose first block reaches neither its disk nor an agent tells the other nodes. They keep the start until each agent has saved it, and traces have a `lost` gap until the node is heard again. Two boots that name the same one before them are no longer linked to it.

**Test.** `TestAStartThatOnlyAnotherNodeHeardOfIsAGap` fails with the fix taken out. The tester's script and its control pass.

**Cost.** A call between nodes, a file on them, and a field in shipments and in the history.

**A short start** could still end before that call. A node that cannot write to its identity folder now leaves its start with each machine that answers, before it takes the answer that lets it judge. That delays such a start by up to a second. `TestAStartThatItsDiskRefusesIsWithTheMachineThatLetsItJudge` fails with the call taken out. On real processes the race did not show before the fix either, in one try: a node without agents first waits a second for them.

**What no fix can end.** After `start-node --here`, or if no machine that answers can save it either, no disk differs from those of a plant whose node never started. Only refusing to judge would avoid that, and a plant on failed disks must keep inspecting.
