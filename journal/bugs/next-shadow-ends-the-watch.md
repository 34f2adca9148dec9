# The next version's shadow ended the watch on the promoted one

**Found by.** A model that tested the core, and had written none of it.

**How it showed.** While v3 waited in a shadow wave that its file named, v2 passed 2,541 of 2,541 labelled defects. Status listed no line.

**Cause.** Only the default waves halved a line. In any other shadow wave each node unloaded v2's baseline for v3. Status took the rollout's gate for a watch on v2.

**Fix.** Every shadow wave halves a line that has a fallback to keep. A file's wave still needs fresh reports from the spared half. Status lists a line on which no node is spared: one with a single two-slot node, or one under a hold.

**Test.** `TestAFilesShadowWaveLeavesThePromotedVersionItsSecondOpinion` and `TestStatusListsALineWhoseOnlySecondOpinionIsTheNextVersions`.

**Cost.** Such a wave sees half of the parts, and takes up to twice as long to get its labels. A rollout's targets have a new field.

**Changed checks.** The checks of waves in chaos and in the simulation first excused any half of a line. A checking model called that too loose, and they now work out which half.

**Two earlier cases are outdated.** `node-forgets-a-rollback-when-its-agents-fall-silent` and `rollback-never-finishes-on-a-slow-link` wait until both nodes run the shadow. Corrected copies use a line of one node, and pass. A checking model found their assertions the same, though they no longer cover a rollback beside a peer.
