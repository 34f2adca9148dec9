# The fleet file after a restore moved a cut-off plant's new line

**Found by.** A tester of the operator's tools, a model that had written none of the code.

**How it showed.** A line had been added on v1 after the backup, because v2 is blind there. The restored HQ let it inherit v2 and v1, and the merge
kept that.

**Cause.** HQ's list stood whenever it had the plant's newest version anywhere in it.

**Fix.** It stands only if all that it has above that version came after the histories parted, or is still the candidate in the plant's plan.

**Test.** `TestALineThatHQHadForgottenKeepsItsVersionThroughAFleetFile`, which failed first.

**Cost.** A version that `--initial` gives after a restore, to a line that has none in a cut-off plant, is taken back by the merge, which says so.
