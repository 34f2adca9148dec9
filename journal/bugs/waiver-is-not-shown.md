# A waived wave showed its gate as in force

**Found by.** A tester of the pages, a model that had written none of the code.

**How it showed.** The page showed soak and labels still to come, and an approval shipped the next wave at once.

**Cause.** No view had the waiver.

**Fix.** The rollout's reason names it, which every page and command prints, and the soak is no longer listed as needed.

**Test.** `waiver_on_show.txtar`. It was written with the fix, and not run without it; the tester's script was the failing case.

**Cost.** None.
