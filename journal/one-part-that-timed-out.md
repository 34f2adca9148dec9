# One part that timed out, and failed CI

`TestImportedReferencesSurviveALostDiskAndRemovalsStay` failed once in CI: a node "hung: it answered no part while it sat on" one,
"but said 22 times that it was alive". The part's mate judged it. The run was on a slow disk: the test took 69 s there, and 28 to 34 s on a
machine with a load of 100. **The cause is not proven.**

**What the message can mean.** A station avoids a node that has been silent for a quarter of the deadline, so the node gets no further parts.
One request that stands still for 2 s is therefore enough for the message. It does not show that the node was stuck.

**Looked for in the product, and not found.** The liveness call takes the node's lock, so that was free. The rest of a simulated part's way takes three
locks that are never held across I/O (the request memory's, the journal's and the model's), and one send that does not block. The node logged
nothing, and saw no freeze. 18 runs under the race detector, three at once on a busy machine, had a probe that wrote a node's stacks for any part over 400 ms. It never fired.

**What is left.** The detector assumed that a starved machine slows all threads alike. It need not: a page fault on a saturated disk stops one thread,
and so does a core that the host takes away. The test machines are virtual, reclaim cold pages, and show 6% of stolen time. We did not catch one in the act.

**The change is to the test.** When a part times out in this way, the rig now reads the node's stacks. A part that waits for anything there,
or is still running at a second look, fails the test as before, now with its stack. So does a node that cannot be looked into, and any second
such part of the same node, wherever it is. Only this is excused: one part a node, which the node provably does not hold. A single hang in the station's client would be excused too.

**The second reader**, a model, planted hangs in a node. Those in the part's handler were found. One before the handler was excused, and so was a node that held
every part until its station hung up, since the look came after that. So the rig now also looks while the station still waits, and at the whole camera port.

**Weighed, and dropped.** Asking for two timeouts would hide a part that is caught in a swap, which happens once. A longer timeout or more
liveness calls would only move the limit.
