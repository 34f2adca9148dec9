# A lone replica lost its last acknowledged change to one damaged page

**Found by.** A model that read the manual for what it admits, and one that then ran each case on real processes.

**How it showed.** Killed right after a freeze, with a bit flipped in bbolt's newer root, it came back without the freeze and said nothing.

**Cause.** bbolt falls back to its other root, and no other replica was there to supply the entry.

**Fix.** A lone replica commits a second, empty transaction before it acknowledges.

**Test.** `TestALoneReplicaKeepsItsLastChangeThroughDamageToEitherRoot`.

**Cost.** Twice the syncs for an HQ of one.
