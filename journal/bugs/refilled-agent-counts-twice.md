# After a power cut HQ counted a plant's parts twice

**Found by.** A tester of the plants' data and the gate, a model that had written none of the code.

**How it showed.** A plant had judged 10,480 parts, and `kestrel quality` had 20,480 for good.

**Cause.** An agent whose totals trailed for 30 s was taken to have lost the difference, while its nodes were still refilling it.

**Fix.** HQ adds the difference only for an agent which says that records expired before it could count them.

**Test.** `TestAnAgentThatIsSlowlyRefilledCountsNothingTwice`. It was written with the fix, and seen to fail with the fix taken out. Its twin for an agent that
says so and is also refilled slowly is expected to fail.

**Cost.** After a plant has lost all of its records, its totals at HQ stand still until it has counted as many again. Its own watch goes on.

**The twin.** HQ cannot tell a refill from new parts, but the agent can: a node marks the shipment that ends its backlog. The agent now says that it has counted again only once no backlog has come for 30 s,
and HQ starts its own 30 s again whenever it does not say so. The old test gave HQ the same tallies for a refill as `TestNothingIsCountedTwiceOrLost` gives for new parts, so no HQ could pass both.
It now has what an agent sends, and `TestAnAgentSaysThatItHasCountedAgainOnlyOnceItIsRefilled` has the agent's half. The parts judged during such a refill are missing from HQ's figures.
The first form took every incomplete shipment for a backlog. But nodes send held labels that way for as long as one agent is away, so HQ's totals would have stood still: only records count.

**A node that returns late.** One that first returned a minute after all others still had its backlog counted twice, since HQ had made up for it by then and went on doing so. That was a model's lead from reading.
`TestTheBacklogOfANodeThatReturnsLateCountsOnce` showed 121 batches for 101. On real processes, with a minute's retention and both agents' records deleted while one of two nodes was off, HQ had 13,920 of 13,150 parts. HQ now drops what it had made up for when the agent says that a backlog is coming, and measures it again afterwards.
The agent knows a backlog by its age, over 30 s, and no longer by the shipment: that missed records from a node's memory or from the other agent. A label that only a node had counts too.
The cost falls on a plant whose fuller agent has counted again: any such backlog, also one that HQ never had, is missing from HQ's figures, with the parts of the next 30 s.
The same run then had 8,830 of 13,151: two backlogs cost 30 s each, and since under a minute's parts were left to make up for, HQ took the agent to have got those back.

Two other ways were weighed. Waiting for every node before saying "counted again" would let one dead node stop the plant's figures after a plain rebuild of the index, where no backlog can count twice.
Keeping the word until HQ has heard it would close what is left: a backlog that comes while HQ hears nothing for 30 s, or just before its leader changes. But then one late block during a cut of six hours would cost HQ's watch all six,
in a plant that has lost no record. The double count needs records that both agents lost, so it is the rarer harm.

**A backlog during a cut.** That objection falls once the agent tells two kinds of backlog apart. What HQ makes up for is nearly always from before the agent counted again, and a late block is hardly ever that old.
The agent notes when it counted again, and draws a new random mark for each block or label from before then. Its totals carry the mark. HQ keeps it with what it makes up for, and measures again when it differs, whichever leader next hears the plant.
A count would do as well, but would tell HQ of single parts. A clock that is set back takes the noted time with it, or every new block would pass for an old one.

On real processes, with a minute's retention, both agents' records deleted, and a node that brought 2,000 back during a cut of 45 s, HQ had 22,460 of 20,630 parts before and 20,270 after, one run each. It counted all of the next 500.
`TestABacklogThatCameWhileThePlantWasCutOffCountsOnce` fails with HQ's half taken out. `TestHQHearsOfABacklogThatCameWhileThePlantWasCutOff` was expected to fail, and now looks at the mark.
The cost is that the parts of such a cut are missing from HQ's figures and watch, though not from the plant's own watch. An agent that counted again before this change has no noted time until it next does.

**What is left.** A model that tested the fix saw that agents on old disks can lose records from after their recount, which then get no mark. Its script on real processes counted nothing twice, so only the agent's half is shown,
by `TestHQHearsOfABacklogThatAnOldDiskLostAfterARecount`, which is expected to fail.

Noting the time at every start was tried and undone. That test then passed, and its twin `TestAPlainRestartAfterARecountCostsHQNoPartsOfACut` failed: after any restart, the blocks that the nodes had kept meanwhile drew a mark.
Both agents restarting during a cut would then cost HQ's figures and watch every part of that cut, which is far likelier than two old disks. The two tests differ only in the block's age, and an agent on an old disk has the same bytes as one that was off since then.
Only the node could tell, by remembering that the agent once had the block, and a node that returns late has restarted and does not.
