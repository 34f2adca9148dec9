# A label without `judged` was dropped when its id next came

**Found by.** A model that tested the records, on real processes.

**How it showed.** A label or correction was taken over ten minutes after its verdict, while a node of the line was down. When a new part got the id, however much later, the first part lost the label, or went back to its old one.

**Cause.** Such a label is marked, so that it [goes to no second part](label-moves-to-the-next-part.md) that the silent node may have. The mark made it fit no part of an id that has several, whenever the second was judged.

**Fix.** It fits the id's earliest part, if no other had begun a minute after the label was taken, by the later of the nodes' clocks and the agent's. The index entry of a reused id keeps when its earliest part was judged and when any other began.
Both are minima, so the order of arrival has no say. The stored label is as it was.

**Test.** `TestALabelOutlastsAPartThatGetsItsIDLater` was expected to fail. `TestALabelForAnIDsOnlyPartHasOneFateInAnyOrder` runs eight cases in every order of their records and the label.

**On real processes** ten labels and ten corrections were taken with one of two nodes off, two hours after their parts, and the ids came again three hours later. Before the fix none stood. Now all 20 do, also at an agent that was wiped and copied the other, and the later parts have none.

**Cost.** About nine bytes in the index for each reused id. A clock that is wrong by more than the time until the id comes again leaves the label in doubt, and it counts for neither part, as before. So does an id that an agent of release 2 saw come again, until the index is rebuilt.

**Weighed.** The tester's idea was to look at the new part in `recall` alone. An agent that gets both parts before the label would then not find the first, and a silent node's part that arrives after a later one would take nothing back.
By the nodes' clocks alone, one slow node would make a silent mate's earlier part pass for a later one.

**Second look.** A tester of the fix, a model, showed on real processes that it misplaced labels. A node that was cut off, with a fast clock, had judged the second part before the label came. By that clock the part was later, so all 20 labels stayed on the first parts,
and those parts' own labels lost to them. A second part must now be later by the plant's clock too, which an agent works out from the node's uptime. None of the 20 is misplaced since, and the plain case still keeps its labels.
`TestAFastNodesSecondPartLeavesALabelToNeither` failed first.

**Open.** The same tester showed the cost above with a node that was an hour fast, and with one that was two hours slow: the label is dropped, as before the fix. To go by the plant's clock alone would mend both, but an agent whose clock was slow when it took the label
would then misplace it ("the agent is slow" among the eight cases). That was not built. A label that counts for nothing is the lesser harm. `TestALabelOutlastsALaterPartAlthoughANodesClockIsWrong` is expected to fail.

**Third look.** The plant's clock is each agent's own. A further tester, a model, showed that an agent that is an hour slow now drops a label which the other keeps, so that the two disagree. Before either change both dropped it. That is still less harm than a label on the wrong part,
so the change stays. `TestALabelOutlastsALaterPartAlthoughTheOtherAgentIsSlow` is expected to fail.
