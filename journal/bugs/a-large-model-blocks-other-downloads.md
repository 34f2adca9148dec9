# A model that did not fit blocked other names' downloads

**Found by.** A tester of the core, a model that had written none of the code.

**How it showed.** A candidate of 0.2 MB had not arrived after 90 s, behind one that was too large for the disks.

**Cause.** Nodes stayed on their first missing model. Agents passed one over only if its source failed.

**Fix.** Agents pass over a download with any trouble. A node sets one aside for 30 s once it has stalled for 10 s. The two choosers stay apart, since only an agent has a link to spare.

**Test.** `TestADownloadThatStallsGivesWayToAnotherNames` and `TestAModelThatDoesNotFitAnAgentHoldsUpNoOtherName`.

**Cost.** A download that recovers may wait 30 s for another.
