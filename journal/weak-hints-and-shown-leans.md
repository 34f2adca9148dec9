# Waiting on weak hints, and allowing for a lean that labels show

Three wrong answers were left after [mending the gate's rules](mending-the-gates-rules.md). Figures here are from the tuning seed, 21. [The manual's](../docs/gate-figures.md) are from a fresh one.

## One line that loses a few points was promoted

Without references, a canary line at recall 0.95 was promoted in 14 of 16 runs, and by release 3 in 4. Another line at 0.90 was promoted in 11 of 16, and by release 3 in 6.

**The cause is time, and no rule of release 3's.** Both gates keep a wave waiting at odds of 20 on a loss of over 1%. But release 3 waited for the slowest line of 600, so in those runs it promoted after 198 to 244 minutes.
The new gate promotes after about 80. To test that, we modelled one line alone: Poisson counts of lost, gained and joint defects, the bench's delays, the same bet and no wrong labels.
With only the time changed, it passed the canary in 87% of 2,000 runs at 75 minutes, and in 21% at 220. Those are the two gates' figures.

Waiting as long again would give up the quick rollout, so we asked for lower odds. The model screened 33 rules in seconds, where the bench takes five seconds a run.
The last column is the minutes until all six canaries of an equal version may pass, from 75: the median, and the slowest tenth and hundredth.

| A canary waits on | Line at 0.95 passes | Equal version |
|---|---|---|
| Odds of 20 on over 1%, as before | 87% | 76, 76, 76 |
| Odds of 20 on any loss, the earlier favourite | 51% | 76, 76, 84 |
| Odds of 3 on any loss | 25% | 76, 92, 260 |
| Any odds on over 1% | 29% | 76, 82, 120 |
| **Any odds on over 0.5%,** the fleet's limit | 14% | 76, 112, 184 |
| Any odds on any loss | 8% | 96, 360, over a day |

Low odds beat a low margin. With no margin an equal version's counts wander with no drift, and may stay on the wrong side for days.

Other lines are too many for that. With any odds on over 1%, the last of 600 equal lines served after 680 minutes, with odds of 2 after 82, and with odds of 3 no later than before.
A line at 0.90 then passed in 25%, 52% and 60%, against 78%. We took 3, and only for lines in shadow, which can take the version late. A line that serves would keep the whole wave waiting.

| On the bench | Canary at 0.95 promoted | Line at 0.90 promoted |
|---|---|---|
| Before | 14 of 16 | 11 of 16 |
| Canaries on any odds over 1%, lines in shadow on 3, and all others on 5 | 14 of 32 | 20 of 32 |
| The same, but that serving lines stay at 20 | 16 of 40 | 25 of 40 |
| **Canaries on any odds over 0.5%** | 8 of 32 | the same rule |

The second row gains nothing over the third. The rule for lines in shadow gains too little to show in so few runs, so its evidence is the model's.
With the third row an equal version reached its last line after 144 minutes with second looks, and 203 with a plain lab (16 runs each), as before.

**Hints lapse after six hours.** Chance gives a sound canary a hint in many rollouts, and only more labels end it. Those may be very slow, as with small labs, or cease: a lab that labels no marks sees no lost part once the line serves.
The lapse means that this rule alone never calls a person, and it let us take the bolder row. By then nearly every bad canary has odds of 20.

On the fresh seed the canary was promoted in 19 of 60 runs, against release 3's 18, and the other line in 37, against 30.
The bolder row cost more than the model had said: an equal version with second looks was promoted after 128 minutes, not about 80, and reached its last line after 152, not 140 (11 runs).

This does not take the version off the bad line sooner, since the watch after a promotion reads the same labels. It keeps the rollout from being reported as a success.

## Leaning inspectors withdrew an equal version under a false hold

Inspectors who call 8% of false rejects defective make gained defects while the version serves, and lost ones under a hold. The gate allowed for 4% at most.

| Option | Outcome |
|---|---|
| Allow for the gained rejects' whole defective share | A version that truly gained defects would be shielded for it. Not built |
| Measure the lean on the lost parts, as passes and then as rejects | A loss that begins at the hold gives just that. Not built |
| **Measure it on the gained parts,** as rejects before the hold and as passes under it | True gains are in both shares, and cancel. Taken, where the difference is surely over two points |

One case cannot be told from a lean: the version's gains end when the hold begins, and it loses as many instead. Every count is then that of `TestALeanThatShowedBeforeAHoldWithdrawsNoEqualVersion`.
That version stays held, since a lift makes no allowance for leaning, so it gives no verdict and calls a person. A version with no false rejects of its own could seem to show a lean of 100%, so the allowance ends at 25%.

HQ has the same fault during a rollout, where a wave's counts do not tell held parts from others. Sending the plant's measure would let single labels move a number on the link.
So for a plant that has had an alarm's hold HQ takes the first option, and leaves the finer test to the plant, which withdraws by itself.

## A version that passes everything stayed held

It gains no part, so nothing measures wrong labels. The gate allowed 6% for those and 4% for leaning, and 9% of the lost parts were defects. Raising the lean from 2% had brought that about.
But 6% is the most wrong labels on any kind of part, rejects included. For the false rejects that the version has shed, the two allowances together now end there.
Where both versions have as many false rejects, nothing changes. Simply capping the lean at 6% less the measured share would have changed that too, since true gains raise the share.

With both changes to the lean, on the fresh seed, a version in a fleet that falls to 0.90 and to half the false rejects was withdrawn after 5 minutes without second looks, against 236 (7 runs each).
The price is that a lab which calls 6% to 10% of false rejects defective, and has not shown that on gained parts, can now withdraw a version that only sheds false rejects. That is past the 6% which the manual states.

## With more runs, one gap is real and the other is not

Sixty runs had left two doubts. We ran both gates again, and tried the simple rules that might help.

**One line of 600 at 0.90 is promoted more often than by release 3:** in 199 of 300 runs on three fresh seeds, against 153. That is 3.8 deviations. The canary at 0.95 is level, at 84 against 86.

| A line stays in shadow on odds of | That line is promoted | An equal version reaches its last line, median minutes (target 200) |
|---|---|---|
| **3** | 96 of 150 on seed 22; 407 of 600 on seeds 23 to 25 | 152 (16 runs); 158 to 172 (three times 21) |
| 2 | 380 of 600 on seeds 23 to 25 | 159 to 179 (three times 21) |
| 1.5 | 85 of 150 on seed 22 | 166 (16); 200 (12) |
| 1.15 | not run | 356 (16) |
| Release 3 | 76 of 150 on seed 22 | 226 |

The runs of 16 look at the gate every two minutes, and the others every half minute. Odds of 1.5 win back half of the gap and use up the target, and 2 wins a quarter.
We kept 3. A line leaves its shadow at the first look without a hint, and at 0.90 its first ten defects include no lost one in over a third of the cases, so no such threshold can close the gap.
A later promotion would close it, but would take the version off no line: by then the line serves, and the watch after the promotion reads the same labels. This stays a **miss**.

**A plain lab's line at 0.90 meets its target.** It is held after a median of 593 minutes, and still serves after a day in 152 of 400 runs. The earlier 33 of 60 was an unlucky seed: two others gave 22 of 60 and 39 of 120.
The line's defect rate decides it. In a trace of 30 runs, each line over 0.05% was held within the day, and 10 of the 12 below were not.
There, 3% to 4% of the lost parts are labelled defective, and wrong labels and the other lines' true losses explain about 3%.
Bounding that share by the line's own gained parts gave 36 of 120 in place of 39, with the same median, so we left it out.

**One blind line got through,** in 60 runs with stale references and no second looks. It had 0.014% defects. Thirteen wrong labels on parts that the version rejected outweighed its 12 lost ones, and it served from minute 188.
The test of a line's own labels has 95% confidence, so that is within its promise. We changed nothing.
