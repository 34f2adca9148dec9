# The manual's way back to an earlier release erased a plant's records

**Found by.** A tester of the operator's tools, a model that had written none of the code.

**How it showed.** Following it, the trace of a withdrawn version lacked 47 of 47 passes and exited 0, and 30 of 30 labels were gone.

**Cause.** It said to start an agent on an empty folder, which would fill again from the other. Release 1 cannot pull from a later agent, and does not
say so.

**Fix.** The manual says never to empty an agent's folder, and which two things to move aside. Released code cannot be mended.

**Test.** None in the project, which would have to build release 1. The tester's script does, and follows the manual.

**Cost.** An agent that goes back to release 1 starts without its audit, which must be saved first.
