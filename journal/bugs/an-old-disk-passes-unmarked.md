# A node on an old disk passed parts with a withdrawn version

**Found by.** A model that had written none of the code, and read what the manual and the journal admit.

**How it showed.** In a cut-off plant, a node was put back from an image, and heard only the agent that had missed the rollback. It gave over 300 plain passes with the withdrawn version.

**Cause.** After 10 s one answer was enough to start, and then counted as if all had answered.

**Fix.** The node still starts, and marks its verdicts until HQ, both agents or all other nodes have answered in this boot, or an operator runs `plant start-node`. It goes on asking the nodes that it lacks, but only one at a time while that one is silent. Status shows `unconfirmed_plan`. Its epoch can still fall, which stays a limit.

**Test.** `TestANodeThatStartsOnOneAnswerMarksItsVerdictsUntilItHasCaughtUp`.

**Cost.** A sound node marks too, if it starts while its plant is cut off and lacks an agent and a node. Agents of release 4 drop the new warning.
