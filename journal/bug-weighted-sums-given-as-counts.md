# The reason for a rollback gave a fraction of the true misses

**Found by.** A tester of the pages, a model that had written none of the code.

**How it showed.** 906 defects had labels and the version had missed 99. The report said 111 and 14.

**Cause.** The sentences print sums that are weighted down to the smallest share labelled.

**Fix.** They say so, in the gate's reasons and in the report.

**Test.** `TestDecide`. It was written with the fix, and not run without it; the tester's script was the failing case.

**Cost.** None.

## Still open: the weighting can leave too little for a proof

The tester's script later failed in two of five runs before it came to the sentence: the version was not withdrawn, with about 110 of 900 labelled defects missed.
A model looked into it with the gate's `Watch` and `Pool`, and no lab: 9,300 parts in shadow, half of them defective, recalls of 0.88 and 0.999, labels on a fifth of the
rejects and a twentieth of the passes, 1,000 seeds. In 251 the gate waited, and in none did it advance.

| Labels on the parts that only the new version rejects | Seeds | Not withdrawn |
|---|---|---|
| 0 | 77 | 77 |
| 1 | 214 | 173 |
| 2 | 254 | 1 |
| 3 or more | 455 | 0 |

**It is chance that the design leaves, and no regression.** The figures are the same at 8df3968. About 50 parts are of that kind, and in shadow they are passes.
Both kinds of disagreement are weighted to the smaller share labelled, so one label in 50 turns 110 lost defects into 11, and none turns them into nothing.
The script then sends no more labels. With twice the parts 35 seeds waited, and with four times the parts, or a fifth of the passes labelled, none did.

**Not fixed.** A second bet could take every unlabelled part of that kind for a gained defect, and would still see this loss. That is a new rule, and needs its share of the false alarms.

**Test.** `TestAClearLossIsProvenWithOneLabelOnTheCandidatesOwnRejects` is expected to fail.
