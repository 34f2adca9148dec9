# Two crashing frames stopped a line of three

**Found by.** A tester of the clients and connectors, a model that had written none of the code.

**How it showed.** The first frame was allowed a second node, and the next took the last.

**Cause.** A known bad frame needed one free mate, although what crashes a model tends to last for several frames.

**Fix.** It needs two before it may cost another node. That goes for a frame that has only stalled a model too, since a hang looks like that for its
first 5 s. The node that it has harmed needs one.

**Test.** `TestTwoPoisonousFramesLeaveALineOfThreeANode`. The tester's script passes.

**Cost.** On a line of three, as on one of two, a runner that dies by chance loses its part unless the node's other version judges it.
