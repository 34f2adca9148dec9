# Shipping an equal model sooner

## The problem

On real pictures, a model that is exactly as good as the baseline took 4,170 labelled defects to pass, and the gate used only 40% of those that were labelled meanwhile. A test that had passed also opened again. The aim was 2,500 defects and half the time, with no more wrong decisions.

Two such models disagree on a fifth of the defects that either catches. At odds of 20 against a loss of 2%, a test that knew that share would need a median of 2,320 to pass once.

## The share of the shadow

A shadow ran on half of a line's nodes, rounded down: two of five. The others keep the serving version's fallback, for its watch and its rollback. Now a fifth of them do, or `min_serving_per_line`.

| Option | Parts compared on five nodes | Result |
|---|---|---|
| Half | 40% | Release 5 |
| **All but a fifth** | 80% | Built. The test is the same, so it errs as often, and only gets its labels twice as fast |
| All | 100% | Not built. The serving version would have no watch, and its rollback no node that only has to switch |
| Send the keeper's frames to a line mate | 100% | Not built. It costs a second copy of a fifth of the frames, for a fifth of the time |

On real processes with five nodes a line, release 5 shipped the equal model in 457, 773, 913 and 966 s, and this rule in 337, 381, 432, 490 and 677 s. One further run of each was held by a false alarm on a class, and has no time. The one under this rule had been in shadow for 670 s by then.

A line of two nodes gains nothing. If the only keeper leaves for maintenance, a taker gives up the shadow.

**The cost.** During a shadow, the serving version is compared with its own baseline on 20% of the parts instead of 60%, for half as long. If it is rolled back just then, four nodes in five mark their verdicts for one load, instead of two.

## Keeping a pass, and bolder stakes

Neither was taken. We drew defects with a disagreement of 20%, and asked each rule for four waves of at least 240 defects, while the usual rollback and suspicion ran beside it. There were 4,000 runs of an equal model, and 24,000 of one that loses 2%.

| Stakes | Odds to pass | Odds to stay passed | Median defects, equal model | The worse one is promoted |
|---|---|---|---|---|
| **Five, evenly** | 20 | 20 | 4,770 | 0.58% |
| The same | 20 | 10 | 4,530 | 0.87% |
| The same | 20 | 5 | 4,410 | 1.2% |
| The same | 20 | Any | 4,350 | 2.5% |
| The same | 40 | 10 | 5,160 | 0.60% |
| One, fitted to the disagreement | 20 | 20 | 3,360 | 2.1% |
| The same | 20 | 5 | 3,060 | 3.6% |
| The same | 60 | 60 | 4,380 | 0.75% |
| The same | 150 | 20 | 4,965 | 0.62% |

```python
# L, G and N are running counts of lost, gained and all defects, and m is the limit.
wealth = lambda f: L * log1p(-f) + G * log1p(f * (1 + m) / (1 - m)) + (N - L - G) * log1p(f * m / (1 - m))
even = logsumexp([wealth(f) for f in (.025, .1, .3, .6, .85)]) - log(5)
fitted = wealth(clip(m * (N + 10) / (L + G + 1), .025, .85))
t = first(e >= log(to_pass))
for wave in range(3):
    t = first(e >= log(to_stay), after=t + soak)
```

We had expected a kept pass to be free, since the bet is valid at any stopping time. It is valid: every row stays within the 5% that `confidence` promises. But release 5 errs ten times less than that, just because each wave asks again.
At release 5's rate of errors, no rule was faster. The fitted stake reaches the oracle's 2,320 for a first pass, and so the target, at three to six times the errors. It is also brittle: with a disagreement of 2% it promoted 8% of the versions that lose 1%, where the even stakes promote 84%.

So the target of 2,500 defects stays **missed**. Whoever accepts more errors can already lower `confidence`.

## The estimate of what is left

`rollout plan`, `rollout list` and status share one timeline. It takes the disagreement from the running rollout, or else from the last wave that passed, or else 20%. It had assumed 4%.
The gate's own shortfall projects the loss seen so far, which early on is noise, so the estimate projects no loss, and only part of a gain.

On real processes the first draft asked for 4,800 more defects of a better model that was about to pass. It had taken "needs none" for "not examined" while the wave waited for something else.
With that mended, it was within a factor of two at 18%, 57% and 74% of the moments of three runs, and mostly too long. Each lost defect that awaits its second look counts against the version, and adds about a hundred to the estimate. Leaving those out is the next thing to try.

## A spell of lost labels

After such a spell the gate had counted 4% of the labelled defects. That was `min_labelled_defects`, which [now counts each as one](counts-that-decided.md). The bet itself still levels the kinds. If only the lost parts lack their labels, those are just the parts that may be lost defects, so the others cannot stand in for them.

## What a tester found

A model that had written none of this rolled the serving version back during a shadow, on five real nodes. No part was lost. For one load, 65% of the verdicts were the withdrawn version's, and marked, against 25% in release 5.
With the only keeper dead, nothing compares the serving version, and status says so. Once that node was excused, another took its place.
