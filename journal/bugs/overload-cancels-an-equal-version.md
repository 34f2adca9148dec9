# A line's overload cancelled a version that was as fast as the old one

**Found by.** A model that checked the promises under a larger workload, and had written none of the code.

**How it showed.** On a line with a two-slot and a one-slot node, either of which is overloaded alone, the gate found the new version late on 40.7% of the parts and the old one on 0.187%. That was in a lab of 180 nodes, just after the agents had restarted. On one line, restarting the agents did not repeat it. Killing the two-slot node did: 31.3% against 0%.

**Cause.** A node charged each late or refused part to the candidate, and to the old version only if that had been asked too. A node with one slot never asks it.

**A fix that failed.** A node remembered how fast its good version had worked, and charged no late part to the candidate if parts came too fast for that one too. But its rate counts the parts that the candidate has refused on its peer. A testing model showed that a version which was a quarter slower then excused itself: 13% of parts went unjudged, and the gate saw 0.03%. A false cancellation is the safer error, so we undid it.

**Fix.** A node keeps the mean time of each model's last 256 parts when it unloads it. A refusal or a late verdict is the line's only if the rate would overload the old version, and the candidate takes at most 5% longer. A model within that has time for every line that the old one has time for, so its own refusals cannot excuse it. [The design](../whose-overload.md).

**Test.** `TestALinesOverloadCancelsNoVersionThatIsAsFastAsTheOldOne`, `TestARefusalCountsAgainstACandidateUnlessTheBaselineIsNoFaster` and `TestAnOverloadOfOneSlotNodesExcusesOnlyItsOwnLateParts`.

**Cost.** 2 kB for each queue. Excused refusals leave no record, and are missing from the gate's count of late parts. A node that has not timed the old version on eight parts [was mended later](untimed-node-blames-an-equal-candidate.md).
