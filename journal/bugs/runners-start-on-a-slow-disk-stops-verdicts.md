# A runner's start on a slow disk stopped the node's verdicts

**Found by.** A model that looked for what on a verdict's path waits for a disk.

**How it showed.** A lease kept the runner's program from being opened for 10 s, while a line's only node loaded a candidate. The serving version gave no verdict for 8.2 s.

**Cause.** Go cannot interrupt a thread between fork and exec. The next garbage collection waited for that thread, with all others stopped.

**Fix.** The node first opens and reads the program, its interpreter or dynamic linker, and the model's folder, with calls that block nothing else. The longest gap in the same case is now 35 ms (one run each).

**Test.** `TestARunnerThatWaitsForItsDiskDoesNotStopTheNode`.

**Cost.** A few more opens for each load.
