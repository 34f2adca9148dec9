# A camera far down the belt is marked until the line is accepted

**Found by.** A model that tested the clients and connectors, and had written none of them. Release 4 did not check such models at all.

**How it showed.** Two cameras of different sizes shared a model and both nodes. The second began 250 parts later, and all its verdicts were marked.

**Cause.** A node learns sizes from its first 100 frames.

**Fix.** None, on purpose. The node sees a new size beside one that goes on, exactly as when one of two equal cameras loses its region. Longer learning would pass those defects unmarked for as long. Part ids do not tell, since both cameras see every part in both cases, and a node gets only some views. So the verdict is marked, the log names the remedy, and the changelog has it as an upgrade step.

**Test.** `TestAnAcceptanceAddsTheSizesThatFollowItUnlessTheModelCrops` has the remedy.

**Cost.** One acceptance, or `frame`, on such a line.
