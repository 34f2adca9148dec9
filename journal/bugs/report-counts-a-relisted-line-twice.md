# A rollback's report counted a line twice once it was listed again

**Found by.** A model that tested the operator's tools, on real processes.

**How it showed.** A line served v2, was retired, and was listed again after the rollback. The report had its passes under its name and under "retired lines": 1,180 for 839.

**Cause.** HQ kept each row's highest figure, and had a special case only for a line that loses its name.

**Fix.** The row of the retired lines has what the plant's highest total exceeds the named rows by. The special case is gone, which had also dropped a retired line's later counts.

**Test.** `TestALineThatIsListedAgainIsNotCountedTwice` failed before. The tester's script passes.

**Cost.** None. A figure that release 4 has already stored too high stays so.
