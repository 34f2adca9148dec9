# A trace hid a withdrawn version's gap on a line with two model names

**Found by.** A model that tested the core on real processes, and had written none of the code.

**How it showed.** A line stayed on a withdrawn version, judged one part of its other product, and lost a node. The trace exited 0 with 1 of 51 passes.

**Cause.** Each name stamps its own epoch, but any block's lowest epoch was taken as a floor for the whole node. The same held for the highest as a ceiling.

**Fix.** A block carries the node's floor and ceiling wherever its records do not show them. A boot on another disk also starts its bounds anew, since its plan may be older.

**Test.** `TestAnotherModelsNewerEpochHidesNoGapOfAWithdrawnVersion` and `TestANodeThatWentBackToAWithdrawnVersionOnAnotherDiskLeavesAGap` failed on the code before. The tester's script and its control pass.

**Cost.** Two numbers at the end of such a block, which release 4 passes over. Blocks that a node of release 4 has written lack them, so a gap that those hid stays hidden.
