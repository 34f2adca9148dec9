# Weighting labels within windows of production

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

## The watch after promotion

The plan was a CUSUM over labels as they arrive. We dropped it before building it: a shift's audits come as one file, and a few hundred
lost defects in a row look like a failure even when as many gained ones came an hour before. So the CUSUM runs over two-minute blocks of
production, and a late label changes the block that its part belongs to. `TestWatchIgnoresTheOrderOfLabels` holds this.
