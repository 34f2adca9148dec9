# A runner that failed every part was never restarted

**Found by.** A tester of the path from a camera's frame to its verdict, a model that had written none of the code.

**How it showed.** One frame left a runner alive and refusing, as a fault on a GPU does. The station took it to every node, and 1,034 of 1,034 later
parts had no verdict while all said that they served.

**Cause.** A refusal was taken to mean that the model still worked.

**Fix.** After any part that a runner fails, also by a NaN, it gets the warm-up's input. If it fails that, it is killed and the part is blamed, so the
rules for crashes warn the mates. A model whose warm-up gave no score in the first place must only not refuse it. The example runner's search for
"CUDA error" is gone.

**Test.** `TestARunnerThatAPartLeavesBrokenHasDiedOfIt`, which failed first.

**Cost.** One more inference for each failed part.
