# `references add` named only 20 of the files that it refused

**Found by.** A model that tested the clients, on real processes.

**How it showed.** Of 30 pictures that were cut short, the command counted all and named 20. The manual says that it names each.

**Cause.** It cut the list short on purpose.

**Fix.** The limit is gone.

**Test.** `TestAnImportNamesEveryFileThatItDidNotSave`. The tester's script failed before, and passes.
