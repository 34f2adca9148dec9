# A trace hid a withdrawn version's gap on a line with two model names

**Found by.** A model that tested the core on real processes, and had written none of the code.

**How it showed.** A line stayed on a withdrawn version, judged one part of its other product, and lost a node. The trace exited 0 with 1 of 51 passes.

**Cause.** Each name stamps its own epoch, but any block's lowest epoch was taken as a floor for the whole node. The same held for the highest as a ceiling.

**Fix.** A block carries the node's floor and ceiling wherever its records do not show them. A boot on another disk also starts its bounds anew, since its plan may be older.

**Test.** `TestAnotherModelsNewerEpochHidesNoGapOfAWithdrawnVersion` and `TestANodeThatWentBackToAWithdrawnVersionOnAnotherDiskLeavesAGap` failed on the code before. The tester's script and its control pass.

**Cost.** Two numbers at the end of such a block, which release 4 passes over.

**Blocks of release 4** lack the numbers, and still hid the gap. A flag in the header now says that a node gives them. In a plant whose plan has a named model, a boot without the flag sets no floor, and a ceiling only at its start. `TestABlockOfRelease4HidesNoGapOfAnotherModelsWithdrawnVersion` failed before. There, a crash under release 4 is now a gap of every version that had begun by then, also of one that the node had left.
