# On carriers, a challenge passed a miss if the line's last part had its own id

**Found by.** A model that tried to break a fix, and had written none of it.

**How it showed.** On 100 carriers with one camera, a part was rejected, and passed 11 s later. One sample followed. The challenge exited 0.

**Cause.** [The earlier fix](challenge-takes-laps-for-cameras.md) asked only of the newest record whether ids come round.

**Fix.** It also asks of the id that gives the median number of views. This can only turn a pass into a refusal. Both answers are the ledger's, which [knows of no laps in the first three](first-laps-count-as-cameras.md).

**Test.** `TestAChallengeOnCarriersPassesNoMissWhateverPartCameLast` failed before.

**Cost.** One more look-up in the ledger.
