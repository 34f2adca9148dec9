# The test of a poisonous frame on a line of three rested on a stale clock

**Found by** a whole run of `e2e`, after [a fix](scoring-node-is-not-free-for-a-held-up-mate.md) had made a node say by the present time whether it is free.

**How it showed.** "The frame crashed 2 nodes, want 1", in 8 of 8 runs with that fix, and in 0 of 16 without it.

**Cause: the test was wrong.** It says that a load outlasts the frame's whole round. On a line of three the round takes 4 s, since each of the two other nodes waits 2 s for cover, and the load took 3 s.
The first victim was back on its fallback while the third node still waited. Two mates were then free, and the rule lets a frame cost a second node. The test had passed only because the victim went on saying
that it had just returned, until its next event. One event in the last 0.7 s would have failed it then too.

**Replaced.** That one case has a load of 7 s. The frame, the traffic and what is asserted are unchanged.

**Weighed.** Undoing the fix would have kept a test that passes by luck. Not counting a frame's own victim as cover would keep a frame that met one chance crash from ever being judged by a mate on a line of three.
