# A node that had sent a part on said for seconds that it was not free

**Found by.** A tester of the fixes, a model, on real processes.

**How it showed.** One node scored references and sent a part on. Its mate then got a frame that took 1.5 s, and queued new parts behind it instead of turning them away, in 8 of 8 trials.

**Cause.** [An earlier fix](bug-scoring-node-sends-parts-to-a-mate-that-left.md) kept the mate from leaving with the mark of a node that has just come back into service.
That mark also answers whether the node is free for a mate's parts. And that answer went by the time of the node's last event, so the mark outlasted its 0.3 s.

**Fix.** Sending a part on has its own mark, which only a mate that asks for its turn sees. The answer on being free goes by the present time, which also matters after a swap.
The tester's script then showed 0 of 8.

**Tests.** `TestANodeThatHasSentAPartOnStillTakesThoseOfAMateThatIsHeldUp` and `TestANodeIsFreeAfterTheHandoverAlthoughNothingHasHappenedSince`, which both failed first.

**Cost.** None known.
