# A version that was far under `min_recall` went on serving

**Found by.** A tester of the plants' data and the gate, a model that had written none of the code.

**How it showed.** With the comparison off and every label right, a version of recall 0.55 still served after passing 160 of 380 defects.

**Cause.** The allowance of 6% for wrong audits covered every miss, and only lines with no second opinion could be sent back on less.

**Fix.** What the old version catches and the new one does not is a miss, so the comparison proves a recall under the floor without audits. A line with second
opinions also goes back on its audits, if the old version is shown to do better there.

**Test.** `TestDecide` and `TestALineWithSecondOpinionsGoesBackWhenItIsFarUnderMinRecall`. Both were seen to fail with the fix taken out.

**Cost.** None seen. With no second opinion and very few defects, wrong labels can still explain the misses.

## Still open: the proof is slow where nodes mark a sample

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

**Not fixed,** since the code was about to freeze with no tester left, and both rules also guard against false rollbacks. A fix to try: a mark's weight should count
only as far as its unmarked fellows lack labels. Ignoring the weights would bias a plant that labels just the marked parts.

**Test.** `TestASampleOfMarksDoesNotSlowTheProofWhereEveryPartHasALabel` is expected to fail.
