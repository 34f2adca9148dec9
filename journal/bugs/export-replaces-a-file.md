# An export or backup replaced a file that appeared while it ran

**Found by.** A model that tested the core on real processes, and had written none of the code.

**How it showed.** A file that was written under the name meanwhile was gone afterwards.

**Cause.** The name was checked only at the start, and the command ended with a rename. `hq backup` had the same race.

**Fix.** The finished file gets its name by a link, which replaces nothing. Only `hq backup` may then replace a file, with `--replace` or if that is empty.

**Test.** `TestASavedFileReplacesNoneThatAppearsMeanwhile` fails with the fix taken out. The tester's script and its control pass.

**Cost.** On a file system without links, the name is checked just before the rename.
