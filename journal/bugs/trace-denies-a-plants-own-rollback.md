# A trace denied a version that its plant had rolled back

**Found by.** A model that tested the operator's tools, on real processes.

**How it showed.** A plant rolled v2 back itself, and v3 was promoted. The nodes and both agents then lost their disks. `plant trace v2` exited 2 with "knows of no version v2", and named no gap.

**Cause.** A trace refuses a version that neither a record nor a plan has named, so that a mistyped one does not read as harmless. A plan's list of versions lacks one that only the plant has withdrawn, once no line needs it.

**Fix.** A version that the agent knows to be rolled back is no mistyped one. Nothing bounds its lifetime, so its trace names every gap.

**Test.** `TestAVersionThatThePlantRolledBackHasATraceAfterItsRecordsAreLost`, which failed first. That case of the tester's script passes.
