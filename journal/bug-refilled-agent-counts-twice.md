# After a power cut HQ counted a plant's parts twice

**Found by.** A tester of the plants' data and the gate, a model that had written none of the code.

**How it showed.** A plant had judged 10,480 parts, and `kestrel quality` had 20,480 for good.

**Cause.** An agent whose totals trailed for 30 s was taken to have lost the difference, while its nodes were still refilling it.

**Fix.** HQ adds the difference only for an agent which says that records expired before it could count them.

**Test.** `TestAnAgentThatIsSlowlyRefilledCountsNothingTwice`. It was written with the fix, and seen to fail with the fix taken out. Its twin for an agent that
says so and is also refilled slowly is expected to fail.

**Cost.** After a plant has lost all of its records, its totals at HQ stand still until it has counted as many again. Its own watch goes on.
