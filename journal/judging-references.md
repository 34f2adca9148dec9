# Judging a line on its references

Figures are from `kestrel lab bench gate --seed 3011`, with 2,000 defects a line, unless they are marked as a prototype's or as arithmetic.

## Problem

Live labels cannot clear one line of 600: an ordinary line gives a few dozen labelled defects while a rollout runs. A line's references give 2,000 in two minutes. But they are not a
fair sample, and a prototype found four ways in which they mislead: the old version chose them, some labels are wrong, they go stale, and they are used again and again.

## Choice

The same bets as for live labels, on each line's counts by origin. The plant runs them, and HQ gets the outcome.

| With second looks, 100 runs | No references | The old version's catches | An earlier version's | Imported |
|---|---|---|---|---|
| One line of 600 at 0.90 gets through | 91% | 98% | 0% | 0% |
| One canary line at 0.95 is promoted | 98% | not run | not run | 0% |
| An equal model is withdrawn, or needs a person | 0% | 0% | 0% | 0% |
| Half the false rejects is withdrawn, at 5% wrong labels (imported: 2%) | 0% | 0% | 0% | 0% |

| Decision | Chosen | Not chosen, and why |
|---|---|---|
| Pooling lines | Never | A plant's sum would prove more. But one folder imported on 25 lines would turn three misses into 75 |
| A set that neither passes nor proves a loss | Two outcomes: doubt, and too few | One. If it held the line, twenty master images would stop every rollout; if it did not, a line at 0.95 would go on |
| Odds for a doubt | 1,000 to 1, and 200 to 1 from 1,500 defects | 20 to 1, as for labels. By arithmetic, sets of 500 would then raise one in half of all rollouts to 600 lines |
| Wrong labels among collected defects | 6% of the line's false rejects, times how much the versions differ on the set's good images | The whole 6%. That exceeds any loss on a line with few defects, even between versions that reject the same good parts |
| The incumbent's own catches | Can pass a line, since their bias is against the candidate | Ignoring them. They are all that a line has in its first week |
| Reuse | The odds to pass rise with the uses | Retiring an image after six rollouts. Master images cannot be replaced, and an equal model passes with odds to spare |
| False rejects of a plant that has passed | Bounded without labels, as if every reject were good | Labels, which would make the plant wait for its lab after all |

Only the chosen ones were built.

## Mistakes

**A doubt ended too easily.** At first a line's own labels ended it by passing a stratum's limit of 6%. A line at 0.95 loses 3%, so it did, and was promoted in five of eight runs (seed 1)
although its references had shown the loss. It must now prove `max_recall_drop` itself.

**One bar for doubt was too high.** On seed 3011 a canary at 0.95 was promoted in 2 of 200 runs. We then drew the counts alone, 20,000 times for that line and 300,000 for an equal one with 1,550 defects:

| Odds for a doubt on a large set | The line at 0.95 is not held | An equal one is, with half the misses shared | With none shared |
|---|---|---|---|
| 1,000 to 1 | 1.2% | not run | not run |
| **200 to 1** | 0.36% | 0.0007% | 0.01% |
| 20 to 1 | 0.13% | 0.001% | 0.15%, which is most rollouts to 600 lines |

After that change we ran the realistic fleet again on seed 90517, which nothing had used. The canary at 0.95 was promoted in 3 of 1,000 runs, and no equal model with references
needed a person in 600.

**Passed references cleared any tripwire.** A line that is blind to today's parts passes on stale ones. They now clear it only while the version keeps half of the line's rejects.

## Left

A doubt keeps only lines of one-slot nodes from serving. The agent takes any line with a two-slot node to be in shadow, but the default waves shadow only lines with two of them.
It should ask whether the line was in shadow before. We found this by reading; the bench has no such line.

A stale set passes a plant in which only today's parts are missed: at 0.90 it gave verdicts in 33 of 100 runs, and never without references. Asking each plant for live labels too would close that, and cost what references gain in time to ship.
