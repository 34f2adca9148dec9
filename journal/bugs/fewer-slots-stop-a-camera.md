# A fleet file with fewer slots stopped a camera

**Found by.** A tester of the core, a model that had written none of the code.

**How it showed.** A file that had lost `slots: 6` was applied with exit 0, and one of three cameras got no further verdict.

**Cause.** The checks looked at nodes and names, and not at slots.

**Fix.** `fleet apply` and `hq rejoin` share one test of slots, and need `--retire` to pass it.

**Test.** `TestAFleetFileWithTooFewSlotsIsRefused`. Its use in `hq rejoin` has no test.

**Cost.** HQ takes all of a silent line's names to be in use.
