# A line that works in bursts seems to have long runs, and a fast one short runs

**Found by.** The gate's owners, both models: the first half in a trial of a lead, and the second while trying to mend it.

**How it showed.** At 2,000 parts a second, in bursts, a loss of 38% went unproven for 1,000 defects.

**Cause.** Two like parts are in one run if they are at most 48 places apart. An agent has no places, only each node's time, so it turns 48 parts into a time by the window's mean pace, with breaks of under 10 s counted as work.
In bursts that time covers far more than 48 parts, and chance looks like runs.

**Tried and dropped.** A scratch copy took the pace from the part's own second. One line of five nodes, 2% defects and 40 parts a second on average; bursts at 2,000 a second; 50 seeds a cell.
The equal model has recall 0.9 and defects in runs of 20, the nodes' clocks differ by 0.8 s, and a run has 8,000 defects.

| Parts in a burst | Defects to prove a loss of 38%, median: as it is | By the second | Equal model withdrawn: as it is | By the second |
|---|---|---|---|---|
| Steady | 56 | 56 | 0 | 0 |
| 400 | 107 | 105 | 1 | 4 |
| 2,000 | 388 | 84 | 2 | 16 |
| 6,000 | 121 | 121 | 13 | 14 |

With equal clocks no equal model was withdrawn. So the slow proof is mended, at the price of a worse fault that was there already: where 48 parts take less time than the clocks differ by, each node's share
of a run counts as a run of its own. A gap of at least a second would mend that one, and bring the first to every fast line. Only the parts' true order would tell the two apart, and no record has it.
At 40 parts a second, 48 parts take 1.2 s, and neither shows.

**Test.** `TestALossInBurstsIsProvenAsSoonAsAtASteadyPace` and `TestClocksThatDifferCutNoRunOfAFastLine` are expected to fail.
