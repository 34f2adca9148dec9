# With the package installed everywhere first, backups and traces failed

**Found by.** A tester of the operator's tools, a model that had written none of the code.

**How it showed.** The new command's backup was refused by the old HQ, and its trace said to run a newer kestrel.

**Cause.** The manual had every package installed before any restart, and a new command does not speak to release 1.

**Fix.** Each machine gets the package at its own turn, and commands after the machines that they talk to. The trace's message names the other way
out.

**Test.** None in the project, which would have to build release 1. The tester's script does, and follows the manual.

**Cost.** None.
