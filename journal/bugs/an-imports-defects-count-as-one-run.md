# Catches that carried the time of their import counted as one run

**Found by** a tester, a model, in the fix of [saved references](saved-references-withdraw-a-better-model.md).

**How it showed.** 40 collected defects that release 2 had imported again made a set of one after the upgrade, and a model with a recall of 20% served. So did 60
master images that `missed --save` had written, on another line.

**Cause.** Both name a catcher, so their runs were thinned, and both have the time of an import.

**Fix.** An imported entry that is dated in whole seconds, as every import is, belongs to no run. Stored entries have no other sign.

**Test.** `TestTheTimeOfAnImportMakesNoRunOfItsDefects`. **Cost.** One restored live part in a thousand escapes the thinning.
