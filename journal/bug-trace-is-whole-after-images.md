# A trace exited 0 and lacked parts after a whole plant was put back from images

**Found by.** A model that read the manual and the journal, and another that then ran it on real processes.

**How it showed.** All machines were stopped and imaged, ran on, and were put back. The trace lacked most passes and named no gap.

**Cause.** Every disk agreed with every other. Only HQ had heard from the plant in between, and it no longer remembered anything of that.

**Fix.** After each start, an agent asks HQ to keep the random number of one node's running start. It first looks in its records for the one that HQ has. If that is missing, the history keeps it, and traces have a `lost` gap for all nodes and all versions up to HQ's epoch. HQ commits these beside its history, in entries that older replicas pass over.

**Test.** `TestAPlantThatIsPutBackFromImagesNamesTheGap`. It was written with the fix, and waits for a line that the fix logs; the tester's script failed before.

**Cost.** One commit for each start of an agent. A plant that is put back while it is cut off knows nothing until it hears HQ. Nor does this show it if only some nodes go back with both agents. The gap has no times, since nobody knows how old the images were.

**Tried or weighed.** The plan was to compare counts of starts. In the very case at hand the plant has had two starts in either history, so the counts are equal.

**Second look.** One node's start said nothing of the others. If that node kept its disk, it shipped its records again, and the trace exited 0 without those of a node that had gone back with the agents. HQ now keeps the latest start of every node. An agent reports a sum of the starts that it has looked for, and gets the list only when that differs, so an idle link carries one number. `TestAPlantNamesTheGapIfOnlyOneNodeIsPutBackWithItsAgents` runs real processes, and failed before. The cost is a commit at HQ for each exchange that brings new starts, and the plant's list on the link after it. An agent that lacks a start for another reason, as when both agents have new disks and that node is off, names the gap for all nodes until the records come.

**What no fix can show.** Take a plant that is stopped in good order, stays off for a day, and starts while it is cut off. Take another that is imaged at that stop, runs for the day, is put back, and starts at the same time. Every disk, clock and message in the two is the same, so their traces are too. One of them could only exit 3 if every cut-off plant did so after any orderly restart, which would take the whole trace from the plants that have nothing else. And if the day's run was cut off too, HQ is the same in both, and nothing ever tells them apart. `TestAPlantThatIsPutBackWhileItIsCutOffNamesTheGap` stays expected to fail.
