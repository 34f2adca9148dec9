# The reason for a rollback gave a fraction of the true misses

**Found by.** A tester of the pages, a model that had written none of the code.

**How it showed.** 906 defects had labels and the version had missed 99. The report said 111 and 14.

**Cause.** The sentences print sums that are weighted down to the smallest share labelled.

**Fix.** They say so, in the gate's reasons and in the report.

**Test.** `TestDecide`. It was written with the fix, and not run without it; the tester's script was the failing case.

**Cost.** None.

## Second look: the weighting could leave too little for a proof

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

**Fix.** A window may count as if every part that only the new version rejected were a defect, unless a label says good. That needs no label on those parts. Two conditions keep it from adding false alarms:

- Only windows with a loss count this way, so no lucky window would ever offset them. Each must therefore be proof by itself, at odds for all 1,008 windows of a week on 600 lines.
- A lab that sends its defects first seems to label a small share, and the gains would be scaled down by it. So the labelled losses must also outnumber all of those parts, unweighted, at odds of 20 to 1.

In the same simulation, written anew, 232 of 1,000 seeds waited before and 4 after. An equal model was withdrawn in none of 1,000. The four have few labelled losses and many such parts,
and there the wave waits, and asks for labels on them. That is right: a lab that had sent all its defects, and a model with as many gains, could give the same counts.

**Test.** `TestAClearLossIsProvenWithOneLabelOnTheCandidatesOwnRejects` failed before the fix. `TestUnlabelledGainsLeaveNoSoundModelWithALoss` has a case for each condition, and for wrong labels.

**Cost.** In such a window the reason for the rollback, and `kestrel quality`, give the most that the version can have gained, and not an estimate.

**Tried and dropped,** both on paper. The bound with no weights alone is too weak here: 110 against 50 is about 8 in ln E, where a window needs 19. The weighted bound alone would withdraw a better model
with fewer false rejects between two batches of a sorted file.
