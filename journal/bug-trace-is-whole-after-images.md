# A trace exited 0 and lacked parts after a whole plant was put back from images

**Found by.** A model that read the manual and the journal, and another that then ran it on real processes.

**How it showed.** All machines were stopped and imaged, ran on, and were put back. The trace lacked most passes and named no gap.

**Cause.** Every disk agreed with every other. Only HQ had heard from the plant in between, and it no longer remembered anything of that.

**Fix.** After each start, an agent asks HQ to keep the random number of one node's running start. It first looks in its records for the one that HQ has. If that is missing, the history keeps it, and traces have a `lost` gap for all nodes and all versions up to HQ's epoch. HQ commits these beside its history, in entries that older replicas pass over.

**Test.** `TestAPlantThatIsPutBackFromImagesNamesTheGap`. It was written with the fix, and waits for a line that the fix logs; the tester's script failed before.

**Cost.** One commit for each start of an agent. A plant that is put back while it is cut off knows nothing until it hears HQ. Nor does this show it if only some nodes go back with both agents. The gap has no times, since nobody knows how old the images were.

**Tried or weighed.** The plan was to compare counts of starts. In the very case at hand the plant has had two starts in either history, so the counts are equal.
