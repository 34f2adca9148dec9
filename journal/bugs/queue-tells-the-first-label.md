# The queue told the second inspector the first label

**Found by.** A tester of the plants' data and the gate, a model that had written none of the code.

**How it showed.** All of 100 parts that were marked for a second look had been labelled defective.

**Cause.** Only those were asked for.

**Fix.** As many disagreements that were labelled good are shuffled in, under the same mark. The gate ignores the answers on them.

**Test.** `TestASecondLookDoesNotTellTheFirstLabel`. It was written with the fix, and seen to fail with the fix taken out.

**Cost.** Twice the second looks. The bench's small labs do not pay for that.

**Tried and dropped.** A fixed share of the good disagreements was dropped on paper: they outnumber the defects twenty to one, so it would be too many or too
few.
