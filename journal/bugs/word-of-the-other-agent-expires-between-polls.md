# Agents that were apart still fetched half a model twice

**Found by.** A full run of CI, once. A model traced it.

**How it showed.** In `TestOneCopyCrossesTheLinkWhileOnlyNodesReachBothAgents`, 1.48 copies crossed. Eight runs at once on four cores gave 1.01, 1.01, 1.26, 1.40, 1.43, 1.45, 1.52 and 1.56. The agents' restart and the load were our first guesses, but only set the phase of the polls.

**Cause.** [Nodes carry word](agents-that-are-apart-fetch-twice.md) between the agents, and it expired at an age of 2.5 s. That assumed polls of 1 s. But the poll of a node that waits for HQ's word is held for 2 s. Word waits out one poll at each agent, so it was up to 2 s old on arrival, and 4 s before the next came. The second agent then took the link and gave it back every 2 s, through the whole download. The rule's test had passed word on at once.

**Fix.** Word lasts for two of the holds of the poll that brought it, and a second more. A poll that only renews a confirmation does not thin out while it carries word, and a node passes on word as old as the longest hold. An idle first agent loses its turn by when it spoke, and not by when that arrives. Shorter holds were no option: a confirmation needs two round trips to HQ.

**Test.** `TestAgentsThatAreApartFetchOnceHoweverThePollsFall` failed before. The test on real processes is unchanged, and 16 runs at once on four cores all gave 1.01. Of 12 at once under the race detector, three times what those cores carry, five ran out of time in the publish, and the others gave 1.01 or 1.02.

**Cost.** If the agents are apart and the one that downloads then dies, the other takes over after 3 to 5 s, where it took 2.5 s. At the longest supported round trip it is 19 s. Agents that hear each other are not affected.
