# A plant cannot rejoin unless HQ's version of the same name is withdrawn

**Found by.** A model that tested the fixes of HQ's recovery, on real processes.

**How it showed.** HQ gave a lost version's name to a sound model for another plant. `hq rejoin` refused, and its advice takes that model out of service. This is a regression.

**Cause.** The rejoin now compares all of the plant's versions with HQ's, and not only those in HQ's plan for it. `rollback --to` refuses a version with the same files.

**Fix.** None yet, and none was tried. Without the refusal, a node could go on serving the lost files under a name that means others at HQ.

**Test.** `TestAPlantCanRejoinWithoutTheRollbackOfHQsNamesake` is expected to fail.
