# A line's overload cancelled a version that was as fast as the old one

**Found by.** A model that checked the promises under a larger workload, and had written none of the code.

**How it showed.** On a line with a two-slot and a one-slot node, either of which is overloaded alone, the gate found the new version late on 40.7% of the parts and the old one on 0.187%. That was in a lab of 180 nodes, just after the agents had restarted. On one line, restarting the agents did not repeat it. Killing the two-slot node did: 31.3% against 0%.

**Cause.** A node charged each late or refused part to the candidate, and to the old version only if that had been asked too. A node with one slot never asks it.

**Fix.** A node remembers how fast its good version worked. A part with no second opinion counts against no version if the parts come too fast for that one as well, and it is not clearly the faster.

**Test.** `TestALinesOverloadCancelsNoVersionThatIsAsFastAsTheOldOne`.

**Cost.** Under such an overload, a candidate that is up to a third slower is not blamed.

**Not done.** The lab of 180 nodes was not run again. A node that has restarted on the candidate has no pace to compare with, and blames the candidate as before.
