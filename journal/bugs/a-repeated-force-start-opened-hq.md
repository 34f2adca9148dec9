# A repeated `force-start` opened HQ without its plants

**Found by.** A tester of the core, a model that had written none of the code, on real processes.

**How it showed.** The first call started the replicas. Its repeat, with the same key, took the second and riskier step.

**Cause.** The step had a random id, and nothing of the caller's key.

**Fix.** The id begins with a hash of the key, and a repeat is answered from the step or the history. The rest stays random, since an id that the history has would keep the opening out of it.

**Test.** `TestARepeatedForcedStartTakesNoSecondStep`.

**Cost.** None.
