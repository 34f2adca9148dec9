# The gate misses a candidate that is a little too slow for two-slot nodes

**Found by.** A model that tried to break the fixes of the gate. Release 4 has it too.

**How it showed.** On two nodes at 36 parts a second, the old version took 50 ms and the candidate 63 ms. It went on serving with 13% of parts unjudged, while the gate counted 1.15% as late. We saw the same once more.

**Cause.** Not yet found.

**Fix.** None yet.

**Test.** None yet.
