# Weighting labels within windows of production

Windows still set the weights, but now stay inside the plant and never lengthen: see [one-detector.md](one-detector.md).

Figures are from variants of `kestrel lab bench gate` on seed 777.

## Problem

Plants label rejects more often and sooner than passes, so the gate weights each kind of part by its share labelled. That assumes that
the labelled parts of a kind are like the unlabelled ones. When the defect rate jumps while labels are on their way, they are not. A
prototype reported passing a model at 0.96 in 17% of such runs.

## Options

| Weights from | 0.96 passes (1,000 runs; fourfold jumps, labels 20 minutes late) |
|---|---|
| The whole wave | 2.7% |
| **Each ten minutes of production** | **0.4%** |

Our jumps go both ways, which may be why the harm is smaller than in the prototype. We did not try other lengths.

## Windows opened a worse hole

A window is left out if a kind that it needs has parts but no label, and a kind with no parts counted as fully labelled. So where
disagreements are few and seldom labelled, the windows in which the candidate lost nothing had full weight, and the others little or
none. We saw this by reasoning, and then built the case: no false rejects, and one pass in ten labelled.

| A kind with no parts in a window counts as | 0.96 passes |
|---|---|
| Fully labelled | 100% of 500 runs |
| **Labelled as often as in the stratum's other windows** | **0% of 1,000** |

`TestLuckyWindowsDoNotPassAWave` holds this.

## Windows that lengthen

A wave with slow labels lasts days, and a wrong clock can name any number of windows, so their number needs a bound: each is a tally in
every report. The first bound let window numbers repeat. That put a part whose label had long since come in one group with parts whose
labels were still on their way, which is what windows are there to prevent. Now a line's windows double whenever its wave would have
more than 48. The level depends only on the parts' times, so both agents reach the same one. HQ keeps the shorter tallies that it
has, and takes the fullest level for each long window.

The change was made by reasoning, and the bench went on with ten-minute windows of its own. It now uses the agents' type, and we compared:

| Slow labels, 2,000 runs | Ten minutes, no bound | Numbers repeat after 48 | **Windows lengthen** |
|---|---|---|---|
| Labelled defects to pass an equal model, median | 1,267 | 1,241 | 1,253 |
| 0.96 passes | 0.85% | 0.8% | 0.8% |
| 0.96 passes: biased labels, fourfold jumps | 0.2% | 0.3% | 0.3% |
| Equal model rolled back: the same | 0.1% | 0.05% | 0.1% |

So lengthening costs nothing that the bench can see. Nor does the bench show the harm that we had expected of repeating numbers,
perhaps because its labels are at most two hours late. Labels that are days late were not tried.

## One audit in a window

A window was left out if over half of its audits said defective, as a sign that the plant labels only its finds. On a slow line a window
has one audit, so that left out exactly the windows in which an audit had found a miss. Reading the code showed it: `min_recall: 0.9`
passed counts with a recall of a third. The bench had no such case, as it never sets `min_recall`. A window is now left out only if the
stratum's audits say the same, or it has ten such labels. `TestSparseAuditsThatFindMissesCount` holds this.

## The watch after promotion

The plan was a CUSUM over labels as they arrive. We dropped it before building it: a shift's audits come as one file, and a few hundred
lost defects in a row look like a failure even when as many gained ones came an hour before. So the CUSUM runs over two-minute blocks of
production, and a late label changes the block that its part belongs to. `TestWatchIgnoresTheOrderOfLabels` holds this.
