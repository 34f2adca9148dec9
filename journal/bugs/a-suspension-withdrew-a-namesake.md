# The suspension of a lost version withdrew HQ's version of the same name

**Found by.** A model that tested the fixes of HQ's recovery, on real processes.

**How it showed.** A plant obeyed a rollback that had no majority. HQ lost the version, and gave its name to a sound model. At the plant's call it withdrew that one, and left the suspended files free.

**Cause.** The leader decided the order by its name, although it has the files.

**Fix.** The leader rolls back the version that has the order's files. It then lifts the order by a refusal, since plants end a suspension only by that or by the withdrawal of its name.

**Test.** `TestASuspensionOfALostVersionSparesHQsNamesake` failed before.

**Cost.** The order stands until HQ has seen a plan with its files. The history shows a refusal after the rollback, whose detail says why.

**A second fix.** If HQ had already withdrawn its own version of that name, the order counted as settled, and its files stayed free. It is now settled only once both are withdrawn, or by a refusal, which HQ keeps for so long. `TestASuspensionOfALostVersionIsDecidedAlthoughItsNamesakeIsWithdrawn` failed before.
