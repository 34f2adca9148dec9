# A trace vouched for damaged records once their file had expired

**Found by.** A model that tested the plants' data and the gate, on real processes.

**How it showed.** A file of records went bad and then expired. With the other agent down, the trace of a withdrawn version exited 0 with none of its 400 passes.

**Cause.** The index kept vouching for the blocks, and the file was all that showed the damage. While writing the test we found a second cause: for a node that had handed its records over and left, nothing said how many there were, so the loss of its last blocks left no hole.

**Fix.** A segment with new damage is dropped only after the index has been rebuilt. If the disk is too full for that, every version gets a gap. A departure now names the node's last block.

**Test.** `TestDamagedRecordsLeaveAGapOnceTheyHaveExpired`, which failed before in both forms.
