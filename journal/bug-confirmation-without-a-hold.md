# An agent could pass on a confirmation without its line's hold

**Found by.** A tester, a model, by reading. Nobody has seen it on processes.

**How it would show.** A node starts to serve a candidate that its line's references still hold.

**Cause.** A node takes HQ's confirmation and the word on references from one answer. The agent passed on whatever epoch HQ had confirmed, and worked out the hold afterwards, from whatever plan it had by then.
An agent that is behind knows no candidate, and one that has just had a cancel or a stop order knows none any more, so neither holds one. Both windows are narrow: a node shows its newer plan with its next poll, and the second lies between two takings of a lock.

**Fix.** An agent confirms only the epoch of its own plan, and reads the line's trials under the same lock as the rest of the answer.

**Test.** `TestAnAgentConfirmsOnlyThePlanThatItHas` failed first. The second window has no test, since nothing can be made to run within it.

**Cost.** None found. My first version weighed no trials for a poll that the node had dropped, and panicked there, which the first test on processes showed.
