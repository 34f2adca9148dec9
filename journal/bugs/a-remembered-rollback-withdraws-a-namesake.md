# A diverged plant's first call can withdraw HQ's version of the same name

**Found by.** A model that tested the fixes of HQ's recovery, on real processes.

**How it showed.** HQ gave a lost version's name to a sound model, and rolled back the lost files under another. At the plant's first call it withdrew the sound model.

**Cause.** The plant reports the withdrawal of the files as a remembered rollback, under its own name. HQ takes those before it has seen the plant's plan, and so reads them by its own names.

**Fix.** None yet, and none was tried. To make them wait for the plan would lose the rollbacks of a plant that never shows one. The report needs to name the files.

**Test.** `TestARollbackThatADivergedPlantRemembersSparesHQsNamesake` is expected to fail.
