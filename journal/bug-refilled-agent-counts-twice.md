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
A node that first returns a minute after all others can still have its backlog counted twice there, as far as the lost totals had it.
