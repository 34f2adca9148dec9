# A one-slot node kept a candidate that was too slow

**Found by.** The model that mended this for two-slot nodes.

**How it showed.** Two nodes with 40 parts a second kept a candidate of 120 ms until the gate cancelled it.

**Cause.** A node compared the candidate only with a model that was loaded beside it.

**Fix.** It compares it with the time that the old version took there. Since nothing beside it shows a slow machine, the slowness must last 3 s while all its peers say that they serve. The node then swaps back in its turn, so the line never loses both nodes.

The first fix allowed only for a peer's load. Its tester, a model, showed that a peer's restart then ended a sound candidate. The second waited for every peer, and its tester, a model, found that a dead one kept the candidate until the gate cancelled it. Now a peer's absence excuses only a candidate that [has time for its own share](../whose-overload.md#a-missing-peer). With one of three nodes dead, 92 parts went unjudged instead of 534 (one run each). The rollout was cancelled after 63 s instead of 24 s, since the gate had fewer late parts to go by.

**Test.** `TestADeadMateExcusesOnlyACandidateThatHasTimeForItsOwnShare`, `TestAnOverloadedNodeFindsOutWhetherItsMateIsAway`, `TestANodeWithOneSlotGivesUpACandidateThatIsTooSlow` and `TestAOneSlotNodeLeavesASlowCandidateOnlyInItsTurn`.

**Cost.** Parts still go unjudged for those 3 s and the loads, and verdicts are marked until the node has its turn. A machine that turns a third slower during a rollout, and is overloaded by that, gives up a sound candidate. A node that has not timed the old version waits for the gate. [No fix can end these](../whose-overload.md#what-stays-impossible).
