# A version that was far under `min_recall` went on serving

**Found by.** A tester of the plants' data and the gate, a model that had written none of the code.

**How it showed.** With the comparison off and every label right, a version of recall 0.55 still served after passing 160 of 380 defects.

**Cause.** The allowance of 6% for wrong audits covered every miss, and only lines with no second opinion could be sent back on less.

**Fix.** What the old version catches and the new one does not is a miss, so the comparison proves a recall under the floor without audits. A line with second
opinions also goes back on its audits, if the old version is shown to do better there.

**Test.** `TestDecide` and `TestALineWithSecondOpinionsGoesBackWhenItIsFarUnderMinRecall`. Both were seen to fail with the fix taken out.

**Cost.** None seen. With no second opinion and very few defects, wrong labels can still explain the misses.

## Second look: the proof was slow where nodes mark a sample

The tester's script later failed in two of four runs: after 90 s the version still served, once having passed 184 of 389 defects. A model looked into it
with the gate's `Watch` and the nodes' `Sampler`, and no lab: two nodes, 80 parts a second, 5% defects, recalls of 0.55 and 0.99, a right label on each part at once, 1,000 seeds.

| Seconds until the plant's alarm | Median | 99th percentile | Longest | Runs over 90 s |
|---|---|---|---|---|
| `min_recall: 0.9`, comparison off | 93 | 193 | 460 | 531 |
| The same, with no runs counted | 42 | 81 | 251 | 5 |
| The same, with runs and no cap on marks | 22 | 34 | 42 | 0 |
| The watch after a promotion | 64 | 153 | 450 | 149 |
| The same, with no cap on marks | 18 | 26 | 35 | 0 |

**It is a hole in the fix, and no regression.** The first row is the same at 8df3968. The fix's tests have no weights, and with the comparison off
the nodes mark only 0.5% of the parts. A marked part's label stands for k parts, although the other k - 1 have labels of their own.

- `cell.labels` takes such uneven weights for a fraction of the labels, and the whole window is weighted down to that share.
- `scale.sample` sets the pairs among all labelled defects against that smaller number, and so sees runs where there are none.

**Fix.** The nodes' records already said which disagreements a sample had left out, and the join dropped that. The gate now counts those parts and their labels.
A mark that was drawn as one in k counts for 1 + (k - 1)(1 - u / m), where u and m are the shares labelled of the unmarked and the marked parts. Each sampled part then has the same
expected weight as one that was marked for certain. A lab that labels only the marked parts gets just the former sums, and one that labels all gets plain counts.

The same simulation, written anew, with 1,000 seeds a row:

| Median seconds until the alarm (runs over 90 s) | Before | After |
|---|---|---|
| `min_recall: 0.9`, every part labelled | 91 (509) | 22 (0) |
| The same, with no cap on marks | 22 (0) | 22 (0) |
| The watch, every part labelled | 63 (148) | 18 (0) |
| The watch, half of all parts | 65 (140) | 29 (0) |
| The watch, rejects, marked parts and a tenth of the rest | 83 (345) | 81 (309) |
| The watch, only rejects and marked parts | 98 (641) | 98 (641) |

An equal model raised no alarm in 400 runs of an hour, before or after. In 300 of them defects came in runs of 20.

**Test.** `TestASampleOfMarksDoesNotSlowTheProofWhereEveryPartHasALabel` failed before the fix. It now also asks for the very totals that no cap gives.
`TestMarksStandForThePartsThatLackLabels` and `TestAPartIsUnmarkedOnlyIfASampleLeftOutAllOfItsViews` were written with the fix.

**Cost.** About 1 kB for each line and ten minutes in which nodes sampled, and two bits in the index. Parts that an earlier build counted keep their full weights.

**Tried and dropped.** Scaling the pairs of a run to what uneven weights are worth changed no figure of the table, so the second cause above was only a result of the first.
Estimating the unmarked parts from the marks' weights would have spared the join its change. That was dropped on paper: with few labels it would take weight from a burst of losses by chance.
