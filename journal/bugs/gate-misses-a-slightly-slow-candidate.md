# The gate misses a candidate that is a little too slow for two-slot nodes

**Found by.** A model that tried to break the fixes of the gate. Release 4 has it too.

**How it showed.** On two nodes at 36 parts a second, the old version took 50 ms and the candidate 63 ms. It went on serving with 13% of parts unjudged, while the gate counted 1.15% as late. We saw the same once more.

**Cause.** Stations took each refused part to the other node, which gave it to both versions again. That overloaded the second opinion too, and its refusals cancelled out the candidate's.

**Fix.** A late second opinion is no excuse while the candidate is overloaded and takes over a tenth longer on the same parts. The tester's case is now cancelled, with 43.9% against 0%, and with an equal version it is promoted (one run each). [The design](../whose-overload.md).

**Test.** `TestARefusalCountsAgainstACandidateUnlessTheBaselineIsNoFaster`.

**Cost.** A version that is over a tenth slower is now also cancelled on a line that overloads both, as when a peer is down.

**A second fix.** A version that was up to a tenth slower still hid, with 7% of parts unjudged. It now answers for [as many parts as the old version would have judged more](../whose-overload.md#within-the-margins). `TestACandidateThatIsALittleSlowerAnswersForTheOverloadThatItCauses` shows that. So a version that is 3% slower can be cancelled in a long overload. On two slots, the record of a verdict that the line's overload delayed no longer says that it was late.
