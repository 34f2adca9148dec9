# A node that scored references sent parts to a mate that it had let go

**Found by.** A tester of the core, a model, on real processes.

**How it showed.** On a line of two, one node scored references and the other got SIGTERM. For up to a second, the last node answered "try another node" to parts that met a reference.

**Cause.** A node counts its free mates once for each task. It then told a mate that it stays, and went on with the old count.

**Fix.** A mate's request for its turn sets the count to zero. No further reference goes to the serving model until the node has asked anew, and a part waits for the one in hand.

With only that, the tester's script still lost 4 parts in 9 restarts. They had been sent on just before the mate asked, and a process that ends drops the parts in its hand.
So a node that has sent a part on does not stay for the next 0.3 s, like one that has just come back into service. The script then lost none of 2,280, in one run.

That rule first held only on lines of two, lest steady scoring keep a mate from its turn. A tester of the fix, a model, tried a line of three with a dead node. The rule now holds on every line, and parts that are sent on while a mate is asking do not renew it.

**Tests.** `TestANodeThatScoresSendsNoPartToAMateThatItLetsGo`, which failed first, and `TestAMateStaysForThePartThatAScoringNodeHasSentIt`, which was written with the second rule.

**Weighed.** The node could say that it does not stay while it has a reference in hand. On a line of three it nearly always has one, so a mate's rollback could wait for the whole set.

**Cost.** A turn can come 0.3 s later. A part can be late by the rest of that one reference, which may also still crash the model.

## A mate that is killed

The same tester killed the mate, which gives no word. A station that asked each node once lost 45 parts in 8 kills. The node now asks its mates before each such refusal, and takes the first that is free.
If none is, the part waits, and the task ends. `TestANodeThatScoresSendsNoPartToAMateThatHasDied` was an expected failure before. The cost is one call in the plant for each part that is sent on.

The script then lost 7 parts in 7 kills. It kills within 20 ms of a refusal, so the mate has that part in hand. No node can foresee that, after any 503: the station must ask again, as the Go client does.

That question alone now decides where a part goes. Before, one mate's request to leave kept the part waiting although another was free, as the tester suspected: `TestAMateThatLeavesEndsTheTaskButKeepsNoPartFromAFreeOne`.
