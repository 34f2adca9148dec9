# A wave passed on old counts after an agent had lost its disk

**Found by.** A tester of the plants' data and the gate, a model that had written none of the code.

**How it showed.** HQ's count stood at 540 parts while the line reached 2,602, and the wave passed.

**Cause.** The pool kept the fuller tally, while the same report's date made it count as fresh.

**Fix.** The pool notes who sent each tally. A fresh report replaces the sender's own, and that of an agent which is silent, fuller or not.

**Test.** `TestCountsFromBeforeAWipePassNoWave`. It was written with the fix, and seen to fail with the fix taken out.

**Cost.** The wave then waits for new labels.
