# A product that is made only outside the change window never gets its version

**Found by.** A model that tested the core of release 4 anew, and had written none of it.

**How it showed.** With a window at night and a product that is made by day, the rollout waited for ever and asked for nobody.

**Cause.** A resting product has no slot for its candidate and gets no word. While it runs, the window is shut.

**Fix.** None yet: a lease that outlasts the window would let a line change outside it. The rollout now asks for a person, and says what frees it.
A fix that keeps the windows would run the shadow by day, and let the resting product change its version at night, with no load. Today only a node that has loaded a version can begin it, and a wave waits for its verdicts, so that changes the rules of nodes and of waves. It is untried.

**Test.** `TestAProductThatRunsOnlyOutsideTheWindowGetsItsVersion`, which is marked as expected to fail.

**Cost.** None.
