# A merge gave a held line another product's model

**Found by.** A tester of the operator's tools, a model that had written none of the code.

**How it showed.** A line had no good version left when HQ started on empty disks. The merge gave it its neighbours' model.

**Cause.** The merge changed the roster as a fleet file does, in which every line without a version inherited one.

**Fix.** A merge lets nothing inherit, and a line that has no version in the plant's plan stays so. While writing the test we found that the next
fleet file did the same, so only a line that a file adds inherits now.

**Test.** `TestAHeldLineGetsNoVersionFromAMergeOrALaterFleetFile`, which failed first.

**Second look.** That rule also undid a person's `--initial` for a held line, if its cut-off plant then called with a plan that HQ had forgotten. All first
versions have the same `Since`, so the merge could not tell one that was named since the parting from one that the backup had. HQ now records the epoch of
each line's `--initial`. `TestAMergeKeepsAFirstVersionThatWasNamedWhileThePlantWasCutOff` failed first, after snapshots and after a restore.
A change that a leader of release 2 made has no such record, and is undone as before. I showed this at the level of the rules, and not on processes.
