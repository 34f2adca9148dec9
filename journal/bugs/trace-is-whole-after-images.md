# A trace exited 0 and lacked parts after a whole plant was put back from images

**Found by.** A model that read the manual and the journal, and another that then ran it on real processes.

**How it showed.** All machines were stopped and imaged, ran on, and were put back. The trace lacked most passes and named no gap.

**Cause.** Every disk agreed with every other. Only HQ had heard from the plant in between, and it no longer remembered anything of that.

**Fix.** After each start, an agent asks HQ to keep the random number of one node's running start. It first looks in its records for the one that HQ has. If that is missing, the history keeps it, and traces have a `lost` gap for all nodes and all versions up to HQ's epoch. HQ commits these beside its history, in entries that older replicas pass over.

**Test.** `TestAPlantThatIsPutBackFromImagesNamesTheGap`. It was written with the fix, and waits for a line that the fix logs; the tester's script failed before.

**Cost.** One commit for each start of an agent. A plant that is put back while it is cut off knows nothing until it hears HQ. Nor does this show it if only some nodes go back with both agents. The gap has no times, since nobody knows how old the images were.

**Tried or weighed.** The plan was to compare counts of starts. In the very case at hand the plant has had two starts in either history, so the counts are equal.

**Second look.** One node's start said nothing of the others. If that node kept its disk, it shipped its records again, and the trace exited 0 without those of a node that had gone back with the agents. HQ now keeps the latest start of every node. An agent reports a sum of the starts that it has looked for, and gets the list only when that differs, so an idle link carries one number. `TestAPlantNamesTheGapIfOnlyOneNodeIsPutBackWithItsAgents` runs real processes, and failed before. The cost is a commit at HQ for each exchange that brings new starts, and the plant's list on the link after it. An agent that lacks a start for another reason, as when both agents have new disks and that node is off, names the gap for all nodes until the records come.

**What no fix can show.** Take a plant that is stopped in good order, stays off for a day, and starts while it is cut off. Take another that is imaged at that stop, runs for the day, is put back, and starts at the same time. Every disk, clock and message in the two is the same, so their traces are too. One of them could only exit 3 if every cut-off plant did so after any orderly restart, which would take the whole trace from the plants that have nothing else. And if the day's run was cut off too, HQ is the same in both, and nothing ever tells them apart. I looked again for a witness that no image holds. The wall clock shows the same missing day in both, and the cameras keep no state. So it is a stated limit, and `TestAPlantThatIsPutBackWhileItIsCutOffLooksLikeOneThatWasOff` asserts it.

**Third look.** A model that tested the second fix on real processes found two more traces that exited 0, with 300 and 148 passes missing. HQ forgot a missed start as soon as one agent had it replaced, so an agent that started later, and could not hear the first, vouched for the plant. And an agent looked only for the starts of nodes on the roster, so a retired node that was put back handed over its old records as if they were all.

An agent now sends all the starts that it misses with each new one, and HQ keeps them beside the latest. So the agent need no longer save its history before it asks. It looks for every start that HQ names, and a retired node's gap ends at its departure. `TestAnAgentThatStartsLateNamesTheGapOfAPlantThatWasPutBack` and `TestANodeThatWasRetiredAndPutBackLeavesAGap` were written after the fix, and fail with their part of it taken out. They play HQ, whose half is `TestHQKeepsAStartThatAnAgentHasMissedAndReplaced`. The tester's script passes in both forms.

Two other ways were weighed. If a missed start were never replaced, a second putting back would go unseen. If HQ kept every start that the next does not descend from, each replaced machine would leave one, and it would become a false gap once the agents had forgotten so old a boot.

The tester also left two leads. An agent never asked twice for one start, so an HQ that was itself put back kept an old one. It now asks again if HQ's start is known to be over, and `TestAnHQThatWasPutBackLearnsTheRunningStartAgain` failed before. And the command takes the account with the least doubt, which during an upgrade can be that of an agent of release 2.

**Fourth look.** The same held for an upgraded agent that heard neither HQ nor the other agent. Always keeping the other's gap for all nodes would also keep the passing one of an agent that is still copying. So an account now says whether its agent has looked for HQ's starts, and only one that has can overrule that gap. `TestAnAgentOfRelease2DoesNotHideThatThePlantWasPutBack` and `TestAnAgentThatHasNotHeardHQDoesNotHideThatThePlantWasPutBack` failed before. On real processes, with one agent of release 2, the trace exited 0 without 143 passes before, and 3 afterwards (one run each). The cost is an exit 3 while an upgraded agent on a new disk copies from one of release 2.

A tester, also a model, left two leads on gaps too many. A new agent did not take over the boots that the other had forgotten, so it missed such a start when HQ named it after a restore from an old backup. It now does, and `TestANewAgentDoesNotMissAStartThatTheOtherHasForgotten` failed before. And a trace exits 3 after a spare has replaced a node that had stopped in good order. That is meant, since the old machine may have started again unheard. `TestASpareLeavesAGapOnlyForTheVersionsOfItsChangeover` shows that versions from before and after have no gap.
