# Runs of identical defects

Figures are from variants of `kestrel lab bench gate` on seed 777, one wave of six lines and 1,000 runs, unless they say otherwise.

## Problem

A broken tool makes the same defect many times, and each version gives all of them the same verdict. The test takes them for independent
evidence. A prototype showed that dividing the counts by the design effect cures this, but had no way to estimate it.

## Choice

The plant knows each part's place on its line. It chains labelled parts of one kind that lie within 24 places of each other, and reports
only how many pairs share a chain. That count adds up, names no part, and does not depend on the order in which labels come, so both
agents reach about the same. From it follows each kind's typical run. The design effect is their mean, weighted by what each kind adds to the
bet's variance: the disagreements rule once there are any, and until then the defects that both versions caught stand in.

| Option | Equal model rolled back: runs of 5 / of 20, every 4th part | 0.96 passes, runs of 5 | Labels to pass, no runs, 2% defects |
|---|---|---|---|
| No correction | 25.8% / 55.8% | 9.9% | 1,231 |
| Divide by the typical run | 0.2% / not run | not run | 1,334 |
| **Divide by the typical run over what chance gives** | **0.2% / 0.3%** | **0.7%** | **1,249** |

With runs of 5, an equal model then needs 7,000 labelled defects to pass, against 1,255 without runs.

We did not build "count each run once". It changes the mean, and would excuse a candidate that misses long runs and catches single defects.
The gap began at 8. We widened it, without comparing the two, on learning that a line's nodes hand in their parts in batches, which moves a part
by about ten places, and by over a hundred after promotion. The bench now shuffles parts in that way.

Nodes then went from four shipments a second to one, and the gap stayed. With the bench's batches raised from 20 parts to 40 to match, an equal model with
runs of 20 was rolled back in 6.75% of 400 runs. A gap of 48 restored 0.5%. A backlog is worse still, since it comes node by node, so its parts
are placed by their times.

## The watch needed its own rule

The watch first used a gap of 256 and blocks of 4,800 parts. There, three runs in one block raise the share of lost defects so far that they pass for
chance. A seeded test with runs of 20 failed, and the alarms' reasons pointed at the watch.

| Chance taken from | False rollbacks in a day on six lines, runs of 20 (500 runs) | Labels to stop 0.90 / 0.50 |
|---|---|---|
| The number of lost defects | 5.2% | 1,098 / 289 |
| **The number of runs, with the effect capped at 20** | **0%** | **1,104 / 349** |

The cap is there because a model that has stopped working loses one endless run.

That choice had a hole, which a ledger test showed by timing out. We first blamed the machine's load, and then backlogs. It failed in five runs of five:
with 3% defects and half of them lost, lost defects lie 64 places apart, so a gap of 256 chains them all, and 234 of them counted as about twelve.
The gap was wide only because parts arrive in long batches after promotion. The watch now keeps the times of the disputed defects, and chains those
within 48 places at the block's own pace. That needs no order of arrival. The agent corrects a node's clock if it is a second or more off.

## Lateness

Late verdicts come in runs too: a dozen in a row just after a swap would prove a rate above 1%. The bet to roll back counts their runs in the
same way. The bet to pass does not, or one stall would multiply the wave's length. Only unit tests cover this; the bench has no late parts.

## Clocks on a fast line

Runs are found by the parts' times, and an agent left errors of up to two seconds in those. With five nodes 800 ms apart at 2,000 parts a second, six runs of 20 looked like thirty runs of four, and withdrew an equal version.

We had planned to have stations number their parts. That changes the camera's protocol and the records, and helps no station that does not send the number. Counting pairs within each node needs no clock,
but sees no run that is shorter than the line has nodes. The agent already measured each boot's start with every shipment, and threw the precision away, because a shipment's delay is in it.
A delay only ever makes the start seem later, so the agent now keeps the earliest of each ten seconds, and dates parts by that to 10 ms.

The history at first kept one start for each boot, so a rebuild dated old parts with the drift that their node's clock had had since. Keeping every move of a start would take 2,400 a week for each node.
So a boot now has a curve of at most 64 points, and gives up the one whose loss changes its area least. In a simulated week at 40 parts in a million, 3 more or less by the time of day, one start was out by 24 s,
32 points by 64 ms, and 64 by 13 ms. A line at 40 parts a second bears 2 s.
