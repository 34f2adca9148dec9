# A node that had sent a part on said for seconds that it was not free

**Found by.** A tester of the fixes, a model, on real processes.

**How it showed.** One node scored references and sent a part on. Its mate then got a frame that took 1.5 s, and queued new parts behind it instead of turning them away, in 8 of 8 trials.

**Cause.** [An earlier fix](scoring-node-sends-parts-to-a-mate-that-left.md) kept the mate from leaving with the mark of a node that has just come back into service.
That mark also answers whether the node is free for a mate's parts. And that answer went by the time of the node's last event, so the mark outlasted its 0.3 s.

**Fix.** Sending a part on has its own mark, which only a mate that asks for its turn sees. The answer on being free goes by the present time, which also matters after a swap.
The tester's script then showed 0 of 8.

**Tests.** `TestANodeThatHasSentAPartOnStillTakesThoseOfAMateThatIsHeldUp` and `TestANodeIsFreeAfterTheHandoverAlthoughNothingHasHappenedSince`, which both failed first.

## Two nodes that score at once

The next tester, a model, cut one node off from one agent. Both nodes then scored with their serving model, each said that it was free, and each sent its parts to the other: 33 and 35 of 468 had no verdict.
The bug is older (29 before the earlier fix), and the shared mark had hidden it.

**Fix.** The question before a part is sent on now says what it is for. A mate answers no while its serving model has a reference in hand, or if it has just sent a part on itself.
The script then lost none of 468, with the cut and with the agents listed in the other order, in one run each.

**Test.** `TestTwoNodesThatScoreSendNoPartToEachOther`, which fails without it.

**Cost.** Such a part waits for the reference, and may be late. The question has a new field, `scoring`, which older nodes ignore.
