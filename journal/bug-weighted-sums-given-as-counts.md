# The reason for a rollback gave a fraction of the true misses

**Found by.** A tester of the pages, a model that had written none of the code.

**How it showed.** 906 defects had labels and the version had missed 99. The report said 111 and 14.

**Cause.** The sentences print sums that are weighted down to the smallest share labelled.

**Fix.** They say so, in the gate's reasons and in the report.

**Test.** `TestDecide`. It was written with the fix, and not run without it; the tester's script was the failing case.

**Cost.** None.
