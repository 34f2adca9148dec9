# One detector, for labels that may be wrong

Tuning used `kestrel lab bench gate` on seed 1, mostly with 16 to 200 runs. The manual reports seed 2028. Figures marked as a prototype's come
from an earlier simulation that is not in this repository.

## Problem

The first gate was tuned on right labels and uniform lines. A good part that is wrongly labelled defective looks like a lost defect if only the
old version rejected it. So a model that halves false rejects seems to lose (wrong share x fall in false rejects / defect rate) of its recall,
and the limit for the fleet was zero. A prototype saw it withdrawn in 100 of 100 runs. The same arithmetic hides a real loss in a model that rejects
more. Besides, there were two tests for one question, a cumulative bet for rollouts and a CUSUM after them, and HQ got counts by ten-minute
window, which on a slow line showed single parts.

## Choice

One Shiryaev-Roberts detector serves lines, plants, classes and the fleet, before and after promotion. The parts that only the candidate rejects bound the
share of wrong labels, and that gives an allowance. Weighting moved into the plant, so HQ gets only totals. References can be a further balance in
those totals, and a watch of the fleet after promotion is the same pool, kept longer.

| Decision | Chosen | Not chosen, and why |
|---|---|---|
| Order of the plant's steps | Production. Each window keeps the detectors' state after it, and a late label reruns them from there: at worst 22 ms for 25 lines and three days | Arrival, as the prototype did. A weekly import is then one step, and a correction a negative one |
| Which windows to drop | The first that began | The oldest by time. That needs a clock, and a wrong one crowds out the present |
| Second looks on their way | Count towards no alarm, and only against a pass | Holding a step until its looks are in. A window that is being labelled always has some open |
| Whether a plant gives second looks | Seen from its labels, for each direction of disagreement | A setting, which would be wrong on the night when the second inspector is away |
| Saving a watch | gob: 0.9 MB and 23 ms when full | JSON, which we estimated at four times the size |

Only the chosen ones were built.

## What went wrong on the way

**HQ still sees arrival order, and totals can fall.** Second looks take back counts on both sides. A bet that refunds its stakes then pays every gambler
who joined in between.

| At HQ, a count that falls | Equal model, second looks | Stricter threshold, second looks |
|---|---|---|
| Is refunded | Withdrawn in 4 of 16 | Not run |
| Counts for the other side | 0 of 16 | Withdrawn in 4 of 16: its corrected gains became losses |
| **Never counts against the candidate** | 0 of 16 | 0 of 16 |

The last gives up what a correction uncovers, so HQ also tests the plain totals. The first two were never committed.

**Dropping the tuned stakes was not free.** With equal shares an equal model needed 1,170 labelled defects to pass six uniform lines, where the first gate
needed 845. Other lists of stakes alone gave 1,100. Giving a stratum's largest stakes most of the wealth gave 962, and a stake of 0.6 then 932.
It costs noisy lines some time. Stopping a bad model takes more labels than before, 264 against 163 at recall 0.90: the thresholds are now shared among 600
lines from the start, and the allowance is never zero.

**The guard against plants that report only their finds** left out any window whose labelled passes were mostly defects. A blind model on a line with
90% defects was therefore never caught. It now needs nearly all of them to be defects, and most passes to be unlabelled.

## What we could not show

The prototype gave false alarms in 8 of 200 weeks for half the false rejects, with wrong labels that vary by shift and no second looks. We guessed that
its measure of wrong labels lagged behind a change of shift, and added the current window's own measure. We have 0 of 500. But with that term removed we had 0 of 24,
which is too few runs to say that the term is the remedy. Production order may be.

Two more removals showed nothing in 16 runs. Without the allowance for wrong labels, the model with half the false rejects was still not withdrawn, as it
never left shadow, where the allowance for leaning covers it. Without that for leaning, an equal model was not withdrawn either; our guess is that the
canary lines have so many defects that the lean stays under the limit. `TestLeaningInspectorsPauseAShadowWaveAndSecondLooksDecide` has a line on which it does not.

## Left

Without second looks, a model with half the false rejects and 2% wrong labels never passes by itself. To pass it we would have to credit it with the
allowance, which is an upper bound, and so would pass a real loss of the same size.

An equal model takes 11 hours, mostly because each of four waves waits for labels that are up to four hours late. Other waves must mend that, not another test.
