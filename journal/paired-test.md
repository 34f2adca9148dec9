# A paired betting test with strata

The bet, its strata and their limits still stand. Its stakes, its tests to roll back and its figures were replaced: see [one-detector.md](one-detector.md).

Figures are from `kestrel lab bench gate` and variants of it on seed 777, which is not the seed that the manual reports.

## Problem

A gate must pass an equal model, stop one that is two points of recall worse or bad in one place, and be looked at all the time
while labels trickle in. The usual canary analysis compares recall with a fixed threshold. In our bench that rolled back an equal
model in about three rollouts of four when both versions drifted together, and passed one line at 0.90 in 93% of runs.

## Choice

Score each part with both versions, and bet on the disagreements. An earlier prototype had also tried a tuned threshold and a
sequential test against control lines; it reported 99.9% and 94% false rollbacks under drift. We did not rebuild those two. The bet
needs only counts, so the same code serves HQ and the plant, and no part leaves the plant.

## Fewer labels to pass

The first build needed about 1,340 labelled defects to pass an equal model, where the prototype had reported 930. We first blamed
the weights. That was wrong: forcing every weight to 1 gave 1,317 against 1,335 (400 runs). The cause was the simulated models. Ours
erred independently. With half of the misses shared, the same gate needs 937, and stops 0.90 after about 158 where the prototype
reported 156. We take it that the prototype's models shared misses, and report both.

The wave waits for the slowest of its six lines, so we worked on the strata's bet:

| Option | Runs | Labels: independent / shared | One line at 0.90 passes |
|---|---|---|---|
| Equal shares for the five stakes | 2,000 | 1,330 / 937 | 0% |
| The same, and a stratum stays passed once it has passed | 400 | 1,310 / 954 | 0.5% |
| **70% of the wealth on the two largest stakes** | 2,000 | **1,255 / 857** | **0.05%** |
| That, and half the threshold for strata | 2,000 | 1,071 / 721 | 0.2% |
| All three | 400 | 1,082 / 733 | 0.75% |

Moving the wealth costs no guarantee, so we took it. Halving the threshold would make `confidence: 0.95` mean 0.90 for a stratum,
and still would not reach 1,000. Latching gains nothing, and would pass a line that has since gone bad.

A second round (800 runs each, errors independent) looked for the rest:

| Option, each on top of the one before unless indented | Labels to pass |
|---|---|
| As above | 1,254 |
| Let the weight of the defects that both caught exceed 1 | 1,254 |
| The whole wave's wealth on the middle stakes (3, 22, 55, 17, 3%) | 1,244 |
| The strata's wealth still bolder (1, 2, 12, 45, 40%) | 1,218 |
| - and no weights at all | 1,217 |
| - and half the threshold for strata | 1,037 |
| - and a stratum's margin at 3.5 times the wave's | 973 |
| - at 4 times | 812 |
| - no test of strata, in effect | 573 |

Only the margin reaches the target. At 3.5 times, with a look every 10 s and 2,000 runs, one line at 0.90 passed 0.55% of the time, and 1.2% with
shared misses, against a target of 0.5%. A bad line that passes costs more than 250 labels do, so the margin stays and the target is missed.

## What bounds the labels to pass

A third round used a throwaway model of the wave: six lines, no weights or delays, and a look every nine labelled defects. It gives 1,260 for
the gate above, where the bench gave 1,292. Medians and means are of 8,000 runs, 2,000 with shared misses and 1,000 with near twins, which
disagree on 0.4% of defects. Bad lines are of 20,000 runs or more.

For a median of 1,000, each line must pass by its 167th defect in 89% of runs. A line's bet gains at most 0.029 a defect, with a spread of 2.2
after 167, and needs 3.0. So the average line passes after about 105, and the slowest of six after about 200 at the best stake.

The only slack is in being valid at every look. With one look at 780 defects in all, the most powerful test of a 6% loss at 95% passes up to 58% of
waves (from the dual of the Neyman-Pearson problem over the rate of gained defects). But it never passes the others. So we tried to buy some of that:

| A line's rule | Equal: median / mean | Shared misses / near twins | One line at 0.90 passes: independent / shared | Keeps 95% at a 6% loss |
|---|---|---|---|---|
| As before | 1,260 / 1,352 | 855 / 585 | 0.08% / 0.19% | Proved |
| **Wealth of 2, 3, 15, 60, 20%** | **1,206 / 1,311** | **846 / 594** | **0.13% / 0.23%** | **Proved** |
| Wealth of 1, 2, 7, 80, 10%, as in the next five rows | 1,188 / 1,292 | 837 / 594 | 0.15% / 0.30% | Proved |
| ln E of 4.2, falling to 2.75 at 130 defects | 1,143 / 1,274 | 873 / 774 | 0.12% / 0.27% | By exact calculation |
| 3.5, falling to 2.69 on a clock that gained defects speed up | 1,134 / 1,259 | 900 / 675 | 0.17% / 0.23% | By exact calculation |
| A bet against 5%: 3.5, falling to 1.1 at 140 defects | 1,053 / 1,258 | 909 / 819 | 0.15% / 0.39% | About: 4.6% in simulation |
| The same, falling to 0.9 at 125 | 990 / 1,189 | 828 / 756 | 0.31% / **0.57%** | No: 6.6% |
| A margin of 7%, and the line's own estimate within 2% | 990 / 1,206 | 693 / not run | 0.48% / **0.68%** | No |
| One exact look at 145 defects that takes 4%, and 1% for the bet | 1,080 / 1,382 | 927 / 855 | 0.38% / 0.47% | By exact calculation |

Of about 200 rules, every one with a median of 1,000 or less passed the bad line with shared misses in over 0.5% of runs. None that kept the
confidence came under 1,050. Those that came near it are up to 46% slower on near twins, and their thresholds hold for one margin and one
confidence, without weights or runs. So we only moved the wealth, and the target is still missed. That is a search, and no proof that it cannot be met.

In the bench itself (seed 2028, 20,000 runs, a look every 30 s), the chosen rule passed the bad line in 0.10% of runs, and 0.16% with shared misses.

We had expected the falling threshold to reach about 1.6. That reckoned with one rate of gained defects. A line that gains none
gives half the information for each defect, and the threshold must hold for it too.

## Stopping a model at 0.50

It first took about 31 labelled defects, against a target of 25. The bet needed eleven lost defects, so about 22 labelled ones. Counts move ten
labels at a time, and the bench looks every 5 s. The rest was the weights: in a wave's first minutes each line's shares labelled rest on a few
parts, and the lowest of three noisy numbers is too low.

| Option (600 runs each) | Labels to stop 0.50 / 0.90 |
|---|---|
| Equal shares, weights down to the lowest share | 32 / 189 |
| A: the defects that both caught may weigh up to 4 | 29 / 189 |
| B: wealth of 5, 5, 10, 30, 50% | 29 / 166 |
| C: no weights while a chi-squared test finds the shares alike | 25 / 188 |
| A and B | 27 / 168 |
| A, and wealth of 2, 3, 5, 20, 70% | 26 / 169 |
| The same with weights up to 10 | 26 / 169 |
| A and B, with a top stake of 0.97 | 26 / 182 |
| Weights up to 10, and 80% on a top stake of 0.95 | 25 / 189 |
| A, B and C | 21 / 173 |
| **A and B, and lost defects may weigh up to 2** | **25 / 173** |
| That with wealth of 2, 3, 5, 20, 70%, and a limit of 1.5, 2 or 3 | 25 / 173 |

C is the fastest, but a slow line's windows are too small for the test to see a real bias, which would then go uncorrected for ever. The chosen
weights keep their ratios, so they add no bias. They need only keep a gambler from losing more than it has, and only a gained defect costs much.
The target is met with nothing to spare.

## How often the bench looks

With a look at every step, 200 runs a case took seven minutes, so most cases look less often as a wave ages. That hides some crossings: on one
wave, an equal model was rolled back in 0.15% of 4,000 runs, but in 0.5% of 1,000 with a look every 5 s. So, before the change to the bet
to roll back, we ran the cases nearest their targets with a look every 10 s, 2,000 runs each:

| Case | Result | Target |
|---|---|---|
| Equal model rolled back, whole rollout, steady | 0.45% | 1% |
| 0.96 passes | 1.1% | 5% |
| One line at 0.90 passes | 0.1% | 0.5% |

After that change, again with a look every 10 s and 2,000 runs, an equal model was rolled back in its first wave in 0.55%, and one line at 0.90
with shared misses passed in 0.2%. The whole rollout was not run again at that pace.

## The cost of a decision

`go test -bench Decide ./internal/gate`: one decision on 6,000 lines, an hour into a wave, takes about 21 ms.
