# One damaged replica failed `model get` and `hq backup`

**Found by.** A tester of the core, a model that had written none of the code, on real processes.

**How it showed.** 20 of 48 commands exited 1 with "unexpected EOF", although two replicas were sound.

**Cause.** The replica broke the stream at the damage, and the client tries no other once a byte has come.

**Fix.** The replica waits for its own repair, and goes on. Starting again in the client would not have served a pipe.

**Test.** `TestADownloadGoesOnOnceItsReplicaHasRepairedTheModel`.

**Cost.** If no replica has a sound copy, the command fails after 30 s instead of at once.
