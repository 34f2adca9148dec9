# A diverged plant's first call can withdraw HQ's version of the same name

**Found by.** A model that tested the fixes of HQ's recovery, on real processes.

**How it showed.** HQ gave a lost version's name to a sound model, and rolled back the lost files under another. At the plant's first call it withdrew the sound model.

**Cause.** The plant reports the withdrawal of the files as a remembered rollback, under its own name. HQ takes those before it has seen the plant's plan, and so reads them by its own names.

**Fix.** A report with a remembered rollback also has the withdrawn files. If HQ's version of the name has none of them, the rollback waits for the plant's plan, and then counts under [HQ's name for the lost version](a-rejoin-costs-a-namesake.md). To make all such rollbacks wait would lose those of a plant whose link fails after one call.

The same mistake was in two more places, found by reading. If the lost history had itself rolled its version back, both its plan and its copy of the log withdrew HQ's namesake. They now withdraw the files.

**Test.** `TestARollbackThatADivergedPlantRemembersSparesHQsNamesake`, `TestALostRollbackSparesHQsNamesake`, and on real processes `TestTheRollbackOfALostVersionSparesItsNamesakeInAnotherPlant`. All failed before.

**Cost.** A field in the report. An agent of release 4 lacks it, so its rollback waits only if HQ has its plan at hand.
