# A short fault left a node on the old version for 17 hours

**Found by.** A tester of the core, a model that had written none of the code.

**How it showed.** Every load failed for 30 s after a restart. Three minutes later the line was still on two versions.

**Cause.** With nothing in service the node retried every 2 s, and each retry doubled the rest.

**Fix.** A retry within a rest earns no strike, and a good version that only gives errors rests for eight minutes at most. A rest also goes on while its name is parked. It used to begin anew, so a product with short runs never retried.

**Test.** `TestAShortFaultOfEveryLoadRestsAVersionForOnlyAMinute`, `TestAGoodVersionThatKeepsFailingIsStillTriedEveryFewMinutes` and `TestAFailedVersionsRestGoesOnWhileItsNameIsParked`.

**Cost.** A version that is broken on a node for good costs it a load every eight minutes.
