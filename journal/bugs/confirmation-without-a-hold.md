# An agent could pass on a confirmation without its line's hold

**Found by.** A tester, a model, by reading. Nobody has seen it on processes.

**How it would show.** A node starts to serve a candidate that its line's references still hold.

**Cause.** A node takes HQ's confirmation and the word on references from one answer. The agent passed on whatever epoch HQ had confirmed, and worked out the hold afterwards, from whatever plan it had by then.
An agent that is behind knows no candidate, and one that has just had a cancel or a stop order knows none any more, so neither holds one. Both windows are narrow: a node shows its newer plan with its next poll, and the second lies between two takings of a lock.

**Fix.** A node takes a confirmation only from an agent that has that very plan, which holds for agents of release 2 too. An agent reads the line's trials under the same lock as the rest of the answer.

**Test.** `TestAnAgentWithAnotherPlanConfirmsNoStart` failed first. The second window has no test, since nothing can be made to run within it.

**Cost.** None found.

**What was tried, and dropped.** I first put the rule into the agent. The simulation then no longer found, in the minutes that I gave it, the mutant that lets a node take a later epoch's confirmation. That version also weighed no trials for a poll that the node had dropped, and panicked there, which the first test on processes showed.
