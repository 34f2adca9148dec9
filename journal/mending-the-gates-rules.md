# Mending the gate's rules where release 3 decided better

[The new gate](holding-on-suspicion.md) took a bad version out of service far sooner than release 3, but its first full bench showed wrong answers that release 3 did not give.
We looked for each cause. Figures here are from the tuning seed, 21. [The manual's](../docs/gate-figures.md) are from a seed on which this gate first ran once the rules were settled.

## Causes and changes

| Wrong answer | Cause | Change | Before | After |
|---|---|---|---|---|
| An equal version with runs of 20 is withdrawn | The run factor was 9, not 20. The estimate of a line's pace took the step over parts that had come out of order for a break, shrank, and so took more steps for breaks | Parts that have added no time lengthen the next step that counts as work | 4 of 400 | 0 of 400; factor 13 |
| | 48 places do not span a run of 80 | 80 places | factor 13 | 17 |
| So is one with runs of 100, which no bench had tried | The ring that measures chance lay within the run, and cancelled it | Among five or more like defects the gap widens fivefold, twice at most | 44 of 100 | 0 of 200 |
| Recall 0.96 waits for days, and 0.90 is stopped late | The allowance for one careless inspector took 0.5% of all good lost parts. That added a point to every margin | It applies only to false rejects that the version has shed, beyond chance. An inspector who errs on both kinds alike feigns no loss | 2 of 14 withdrawn in a shift | 99 of 100 within the week; 0.90 after 243 labelled defects, where the first bench had 351 |
| Recall 0.96 passes where the defect rate changes fourfold | A bad batch that the lab has yet to reach lowers the joint parts' rate of labels alone. Levelling then scaled the loss down | A pass does not level down to the joint rate, unless that is three times lower | 11 of 1,000 | 6 of 1,000 |
| One line of six at 0.95 passes | Its bet under 6% wins the race against the suspicion of over 1% | A first wave's required line waits on a suspicion of any loss | 84% of 300 | 54%. An equal version needs 943 labelled defects, not 934 |
| Leaning by four points withdraws an equal version | The allowance had been halved to keep withdrawals quick | 4% again for a withdrawal, and 2% for a wait | withdrawn | waits |
| A fall to 0.90 takes 2,300 labelled defects to withdraw | Under a hold the lost parts are rejects, so the whole allowance applies | Before the hold the gained parts were rejects, and their labels bound the lean | 2,300 | 1,666 (14 runs) |
| Small labs ship in 27 hours | Lines that had passed were tested again in each wave. HQ's counts lag the plant's by a batch, and odds go down as well as up, so some of 600 always failed | An optional line that has left its shadow is not tested again | 1,598 minutes | 486 (7 runs) |
| False holds in a week whose wrong labels vary | A careless shift raises the defective share of the lost parts | The label alarm allows for the same rise among the gained parts | 0.67% and 2% | 0.35% and 0% (7 runs) |
| A loss that begins early is never held | The collapse alarm learned its usual share from any earlier parts | Only a rollout's parts and those of a lifted hold count | never | held |
| A version that rejects everything serves for over 30 parts | A minute's counts dilute it | The tripwire also tests the span of the newest 30 rejects | about 50 parts | under 30 |

The "before" of small labs, false holds and the fall is the first bench's. Their "after" was measured with the other changes in place.
Allowing for a careless shift has a price: with a plain lab a blind line was held after 32 minutes, not 23, and a plant at 0.90 after 36, not 34 (21 runs each).

## What we guessed wrong

- We blamed the line at 0.95 on release 3's bolder stakes for strata, and brought them back. It passed in 85% before and after. We kept them, since an equal version then passes on 937 labelled defects, not 1,036.
  Still bolder ones gave 83%, and taking chance out of the careless allowance 84%. We never found why release 3 stops more of these with nearly the same bets.
- We thought of counting runs as chains again, as release 3 did, which has no longest run. On paper a sudden flood of defects is then one chain for ever, unless each window is corrected by itself. We did not build it.
  We then meant to list long runs as a weak spot, guessing that they would withdraw 8% of equal versions. It was 44%.
- A week with leaning inspectors whose mistakes vary by shift withdrew an equal version in 5 of 14 runs. We took the measured lean to be stale, and now trust it only where the label alarm rang before the hold.
  That gave 4 of 14. The cause was that this week begins with every lab leaning by five points, which is past the allowance. We kept the rule, since it ends the case that we had imagined: `TestALeanThatBeginsUnderAHoldWithdrawsNothing`.
- The test of the queue had come to level the counts by itself. Sent through the gate again, it showed a gain of 1.4 points reported as 10.6. The bet may leave out joint defects that have no label,
  which is safe for its claim and wrong as an estimate. The estimate now comes from the lowest rate.

The bench had given waves up after a shift, which hid the careless allowance's cost. It waits a week again. A profile showed no spot over a quarter of its time, so we only let its steps grow to a twentieth of a wave's age, up to an hour.

## Trade-offs that stand

| Trade-off | One side | The other |
|---|---|---|
| Leaning against withdrawal in shadow. Where 4% of the lost parts are labelled defective and none of the gained, the version loses them, or the inspectors lean. Until it has served or second looks come, no count differs. `TestOnlySecondLooksProveALossThatLeaningInspectorsCouldFeign` | With 2%, such inspectors withdraw an equal version for ever | With 4%, recall 0.90 on lines with two such false rejects to a defect waits for a person (14 of 14 runs). It gives no verdict. Release 3 paused there. We chose this |
| A hold against a quick withdrawal. The parts that ring an alarm cannot be in the proof, since they were chosen for looking bad | Release 3 withdrew six lines at 0.90 after 765 labelled defects, and the version served throughout | It now takes about twice as many, and the old version serves from the hold on |
| The fleet's surge alarm against drifting false rejects. Without labels a drift of a fifth is a loss of several points | A keen alarm holds a fleet at 0.50 within 20 s | Labels must lift the false hold. Leaning inspectors without second looks never do, so it stands until a person lifts it |

## Two rows that stayed worse

These trials came first. [A later entry](weak-hints-and-shown-leans.md) has the cause and the rule.

The last bench showed two rows that we had not tuned on. Without references, a canary line at 0.95 is promoted in 16 of 20 runs, against release 3's 12 of 40, and another line at 0.90 in 20 of 20, against 14.
The likely cause, which we have not tested, is that the promotion now comes after 76 minutes and not 226, so such a line has far fewer labels. The rule for required lines does not reach it, since the default first wave asks for no labels.

We then tried that rule on the canary lines in every later wave, in three forms, and have adopted none yet. A star marks seed 21, and the other figures are from the manual's seed. Times are median minutes, and brackets count runs.

| A canary line must | Canary at 0.95 promoted | Line of 600 at 0.90 promoted | Equal, to the last line: second looks (target 200) | Plain lab (target 350) | Small labs, to the promotion |
|---|---|---|---|---|---|
| Do no more than today | 16 of 20; 16 of 18\* | 20 of 20 | 140 (11) | 203 (11) | 478 (5) |
| Wait while its labels suggest any loss | 11 of 20; 12 of 18\* | not measured | 140 (11) | 203 (11) | 478 (5) |
| Pass as a stratum in every wave, so also rule out a loss of 6% | 9 of 18\* | 19 of 20 | 155 (9)\* | 222 (9)\* | 5 of 5 need a person |
| Wait so in every wave, and pass as a stratum in the last | 10 of 18\* | not measured | 140 (9)\* | 204 (9)\* | not measured |

Passing in every wave meets both targets, but with small labs an equal version never leaves its shadow within the bench's day, so we rejected it.
With the last form and a plain lab that labels no marks, an equal version took 554 minutes, against 268 with the form before it, and 1 run of 9 needed a person. We did not find out why.
Waiting alone is the one to take further: 23 promotions of 38 against 32, with no cost in the medians that we have. In `Decide`, it makes a wave after a probe wait while `suggestsLoss(0, ...)` reaches `suspicion` on a stratum of the first wave; the margin should be the loss that the file and the line's lag allow.
It has yet to go through the tests, and through the rows with leaning inspectors and with no marks, where a false suspicion could stall a sound version.
No form reaches release 3's 30%, and none asks more of a line that is no canary. Ruling out 6% still let half through, after 106 to 214 minutes, so the earlier promotion may not be the whole cause.

## The check on sound models can fail

With the ln odds of proof for the fleet, a plant and a line set to -1, the two "Equal model" rows of `TestGateOnSimulatedParts` that count rollbacks failed, with 100% rolled back. They have 2 and 12 runs, so they show only a gross fault.
