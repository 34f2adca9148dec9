# A plant's rollback of a twin took its only good version

**Found by.** A model that tested the core.

**How it showed.** v1's files were on trial under a new name. `plant rollback` of that name exited 0, withdrew v1 too and named no line. After a restart no line judged.

**Cause.** The check for lines that are left with nothing looked only where the typed name was good.

**Fix.** It looks at every version that the order withdraws.

**Test.** `TestAPlantsRollbackOfATwinNamesTheLinesThatItLeavesWithNoVersion`. HQ now refuses to start a twin on a line that has its files, so the test tries it on a line that has moved on.
