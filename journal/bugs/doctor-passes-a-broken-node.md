# `doctor` passed a node that could not start, or that nobody could reach

**Found by.** A tester of the operator's tools, a model that had written none of the code.

**How it showed.** It exited 0 with a wrong `advertise`, with `camera` and `listen` on one port, and with a file in the place of the folder `models`.

**Cause.** It never called the node's own address, tried each port alone, and wrote only at the top of the data folder.

**Fix.** It calls a running machine at the address that it advertises and checks who answers, holds one port while it tries the other, and looks at
the folders within.

**Test.** `TestTheDoctorFailsANodeThatCannotStartOrBeReached`, which failed first at its first check.

**Cost.** An advertised address that a machine cannot reach itself, as behind some address translation, fails the check.
