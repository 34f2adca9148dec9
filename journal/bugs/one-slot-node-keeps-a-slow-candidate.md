# A one-slot node kept a candidate that was too slow

**Found by.** The model that mended this for two-slot nodes.

**How it showed.** Two nodes with 40 parts a second kept a candidate of 120 ms until the gate cancelled it.

**Cause.** A node compared the candidate only with a model that was loaded beside it.

**Fix.** It compares it with the time that the old version took there. Since nothing beside it shows a slow machine, the slowness must last 3 s while all its peers say that they serve. The node then swaps back in its turn, so the line never loses both nodes.

The first fix allowed only for a peer's load. Its tester, a model, showed that a peer's restart then ended a sound candidate. A two-slot node still gives it up in that case, since its fallback saves the parts at once.

**Test.** `TestAnOverloadedNodeFindsOutWhetherItsMateIsAway`, `TestANodeWithOneSlotGivesUpACandidateThatIsTooSlow` and `TestAOneSlotNodeLeavesASlowCandidateOnlyInItsTurn`.

**Cost.** Parts still go unjudged for those 3 s and the loads, and verdicts are marked until the node has its turn. A machine that turns a third slower during a rollout, and is overloaded by that, gives up a sound candidate. A node that has not timed the old version waits for the gate.
