# A node that had a held version ahead of it never got its turn to stop

**Found by.** A tester of the core, a model, on real processes.

**How it showed.** After SIGTERM, a node whose two mates served ran on for as long as parts came. Its line had a newer version that it might not start:
the references left a doubt, the line had passed it over, or the plant was cut off in a shadow wave.

**Cause.** The request to stop is a kind of request to leave service. Two rules keep a one-slot node from leaving for a version that it may not start, and they took the
one request for the other. The node never asked its mates.

**Fix.** Those rules do not apply to a request to stop.

**Test.** `TestAVersionThatANodeMayNotStartDoesNotKeepItFromStopping`, whose six cases failed first.

**Elsewhere.** One more rule looks at a move forward: the last node on the old version waits until a one-slot mate has judged a part with the new. That is right for a stop too,
and it ends, since the node sends that mate a copy of its next part.

**Cost.** None.
