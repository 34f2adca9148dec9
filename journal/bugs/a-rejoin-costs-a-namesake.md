# A plant cannot rejoin unless HQ's version of the same name is withdrawn

**Found by.** A model that tested the fixes of HQ's recovery, on real processes.

**How it showed.** HQ gave a lost version's name to a sound model for another plant. `hq rejoin` refused, and its advice takes that model out of service. This is a regression.

**Cause.** The rejoin now compares all of the plant's versions with HQ's, and not only those in HQ's plan for it. `rollback --to` refuses a version with the same files.

**Fix.** HQ records for good which names mean other files in a plant, and the refusal is gone. That plant's plans leave out HQ's version of such a name. HQ reads the plant's decisions, and its nodes' confirmations, under its own name for the lost files, and repeats a rollback of those under the plant's name.

To let the name change its meaning in the plant would need files in every verdict and record. Its nodes also never serve a name again that they know to be withdrawn.

**Test.** `TestAPlantCanRejoinWithoutTheRollbackOfHQsNamesake` and `TestNoPlanGivesAPlantOtherFilesUnderTheNameOfItsLostVersion` failed before.

**Cost.** That plant gets HQ's files only under a new name, as the rejoin and each command that would send them say. A field in HQ's state, which a replica of release 4 drops, so rejoin such a plant after HQ's upgrade.
