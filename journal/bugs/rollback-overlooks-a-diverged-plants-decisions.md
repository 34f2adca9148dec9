# A rollback overlooked two decisions of a diverged plant

**Found by.** A tester on real processes, a model that had written none of the code.

**How it showed.** A diverged plant had rolled `v1` back by itself. A plain `rollback v2` at HQ then exited 0 and left its line no good version.
In a second run, a lost history had rolled `v2` back and brought its files back as `v2b`. HQ's own `rollback v2` never named `v2b`, which went on judging.

**Cause.** Status and the guard each had their own idea of what stays in a diverged plan, and only status counted the plant's own rollbacks. Versions with the same weights were sought only in HQ's records.

**Fix.** One function says what stays, and the guard, status and the answer use it. `v2b` is named and not withdrawn, since that is what the same commands give in one history.

**Tests.** `TestWhatADivergedPlantHasRolledBackByItselfIsNoFallback` and `TestARollbackNamesTheFilesThatALostHistoryHasBroughtBackAfterTheSameRollback`.
