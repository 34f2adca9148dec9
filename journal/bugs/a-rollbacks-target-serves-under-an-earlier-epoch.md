# A rollback's target served under an earlier epoch

**Found by.** The checker of clients' records, a model that had written none of the code.

**How it showed.** Once, in a storm of faults. Epoch 28 made v1 a line's good version. A node that had fallen back to v3 moved to v1 under epoch 27, and 51 ms later to v3 under epoch 29.

**Cause.** The old plan listed v1 too, as an older good version, so the node could stamp it before the new plan was saved and copied. A test of the rules repeats that.

The second move was not repeated. The storm's operators also roll older versions out to single lines, and such a rollout of v3 would explain it, but the run's history was not at hand. [A test of the rules](../leads-on-the-lines.md) now shows that way.

**Fix.** A node that may stay where it is waits for the new stamp, for 3 s at most, and then stamps without the copy. Leaving a withdrawn version still waits for nothing.

**Test.** `TestTheTargetOfARollbackServesUnderNoEarlierEpoch`. `TestReleases` now also fails if a sound node leaves a rollback's target for an earlier release. In 150 schedules none did.

**Cost.** The move from an interim version takes one more disk write and round trip.
