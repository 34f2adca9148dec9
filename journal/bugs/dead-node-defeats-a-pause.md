# One dead node let a plant take up a paused rollout again

**Found by.** A model that tested the fix for pauses, on real processes.

**How it showed.** A plant with a dead node gave the candidate up while it was cut off. Back on the link, it served it again within 12 s, in a pause or a freeze.

**Cause.** A plant has begun a wave if one of its nodes serves it, and HQ went by each node's last report, however old.

**Fix.** Only a fresh report counts.

**Test.** `TestADeadNodesLastReportLetsNoPlantBeginInAPause`, which fails without the fix.

**Cost.** If all of a plant's nodes that served the wave are off for over 20 s, it waits for the resume, the end of the freeze or its window.
