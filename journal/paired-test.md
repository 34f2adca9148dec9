# A paired betting test with strata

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

## Stopping a model at 0.50

It takes about 31 labelled defects, against a target of 25. The bet needs eleven lost defects, so about 22 labelled ones. With every weight
forced to 1 it took 27 (400 runs): counts move ten labels at a time, and the bench looks every 5 s. The rest is the weights. In a wave's
first minutes each line's coverages rest on a few parts, and the lowest of three noisy numbers is too low. Treating coverages that are
close as equal would win those four labels, 13 s of production, but would let a small real bias through. We did not build it.

## How often the bench looks

With a look at every step, 200 runs a case took seven minutes, so most cases look less often as a wave ages. That hides some crossings: on one
wave, an equal model was rolled back in 0.15% of 4,000 runs, but in 0.5% of 1,000 with a look every 5 s. So we ran the cases nearest
their targets with a look every 10 s, 2,000 runs each:

| Case | Result | Target |
|---|---|---|
| Equal model rolled back, whole rollout, steady | 0.45% | 1% |
| 0.96 passes | 1.1% | 5% |
| One line at 0.90 passes | 0.1% | 0.5% |
