# Accounting for every line

## Problem

After the first wave the gate tested whole plants. On real processes, a line of one-slot nodes showed no recall on thousands of labelled
defects, and "every test passed". A line with no labels was promoted while its tripwire stood, because a tripwire bound only until the wave
passed, and nothing kept the wave from passing.

## Options

| Option | For | Against |
|---|---|---|
| Every line is a stratum in every wave | The strongest promise | A line with 0.01% defects gives 14 an hour and needs over a hundred. The fleet would wait for the slowest of 600 in each wave |
| HQ keeps a list of held lines, and promotes around them | The rollout finishes by itself | A second way to leave a line behind beside `rollout skip`, new replicated state, and a fleet that ends on two versions with nobody's word |
| **No wave passes while a line is in doubt** | No new state. A tripwire can go on binding for one wave only | One line stops the fleet until labels or a person decide |

We built only the third. A doubt is derived anew at each look, from the plants' totals and their tripwires, so a new leader has nothing to recover.
Suspicion is not sticky: among 600 lines some reach odds of 20 by chance, and a sticky one would call a person in most rollouts.

The tripwire now also runs in shadow. There it takes nothing out of service and is only reported, so that a blind line is held before it ever
serves. A plant-wide trip covers its lines' own: a model with half the false rejects trips every line in every wave, which would have been
thousands of orders.

We did not let earlier labels suppress a tripwire, though that would spare a better model its trip in each wave. A line can turn blind
hours after its labels were good, and the tripwire is all that sees it before the next labels come.

## Lines with no second opinion

Before and after on the same line cannot be compared, as the defect rate moves far more than recall does. Two halves at the same time can.
The default waves keep every other node on the old version. We keep the split until the rollout ends, and not just until the line passes:
that needs no further change of plan, and the halves go on watching each other.

Wrong labels add to both halves' catches. On a line with 0.01% defects and 5% wrong labels, a blind half still "catches" 56% of what the other
does, which is inside the margin of 50%. So the margin is taken of the catches less 6% of the good rejects.

| The base may fall to | An equal model on 600 split lines (16 runs, seed 1) |
|---|---|
| Half of the catches | Never shipped with two days for a wave |
| **70%** | Always shipped with a week for a wave, in a median of 63 hours |

The two rows differ in their time limit too, so they do not show how much the floor gained. At 70% the margin is 35%, still under the 44% that
the blind line above shows. A fleet of only one-slot nodes is slow because its last wave waits for the line with the fewest defects.

`min_recall` could not stay as it was. With 0.125% defects, one wrong audit in a thousand makes a recall of 0.98 look like 0.55, so it could
be neither proven nor refuted. It now withdraws only beyond 6% of wrong labels, holds a line beyond 0.5%, and where audits decide nothing,
all split lines together must show that they catch that share of what the old version does. That is weaker than the floor as written: two
versions that are both under it pass.

## Lateness

The old test charged the candidate for every late part, and pooled lines. One stall of a plant's machines is a late part on every line at once,
and withdrew an identical model. Now the incumbent's late share under the same load is the baseline, a second of late parts is one piece of
evidence, and only a single line can give proof. That takes about 25 late seconds, which no stall gives. It cancels, since a loaded node says
nothing against the model itself.

## Soak

Soak was one clock that ran while every canary line was at work, so lines in different shifts never finished it. Each line now has its own.
A waiver still needs fresh parts from a line that has not done its soak. Our first version dropped that, and the test of a six-hour cut showed
a wave passing on parts that were six hours old.
