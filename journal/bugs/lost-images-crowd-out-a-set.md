# Images that were gone kept their places in a set

**Found by.** A model that tested the plants' data and the gate.

**How it showed.** In a Go test, with 2,000 older images deleted for room and 100 new ones, the set was empty. It was not shown on processes.

**Cause.** The set was chosen first, and those without an image dropped afterwards.

**Fix.** They are dropped first.

**Test.** `TestImagesThatAreGoneTakeNoPlaceInASet`.
