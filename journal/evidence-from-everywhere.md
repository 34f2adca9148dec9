# Evidence from everywhere

Figures are medians from `kestrel lab bench gate`. The design was tuned on seed 1, with 4 to 64 runs. The tables use seed 3011, except where they say otherwise.

## Problem

A rollback took 0.1 s, and the decision 26 minutes. An equal model shipped in 682 minutes. Six lines of 600 supplied the first evidence, each of the four
plant waves began with none, and each then waited for its slowest lab. No test on those labels could mend that.

## Choice

Shadow costs no defect, so the whole fleet can give evidence from the second minute. Each plant serves once it has passed there, on its own labels or on its lines'
[references](judging-references.md). What each part is worth (`--match Without`; the first column has 100 runs and the others 32):

| Minutes | All parts | Without | That part |
|---|---|---|---|
| Ship an equal model | 64 | 167 | The fleet's shadow: the earlier waves, with only the canaries in shadow |
| Stop 0.90 | 8 | 16.5 | The same |
| Stop 0.90 in one plant | 39 | 135 | The same. The version also serves there meanwhile |
| Ship an equal model | 64 | 138.5 | Carrying evidence over |
| Ship an equal model | 64 | 66.5 | Taking passed plants first |
| The same, small labs | 206.5 | 206.5 | The same |
| After promotion the fleet falls to 0.50 | 3.5 | 4 | HQ's watch |
| To 0.90 | 10 | 15 | The same |
| To 0.90, small labs | 31.5 | 111.5 | The same |
| Ship an equal model | 64 | 86 | Second looks (50 runs) |
| Ship an equal model, with references | 42 | 64 | References (100 runs) |
| Stop 0.90 in one plant, with references | 2.3 | 39 | The same |

We expected the order of the plants to matter, and the median does not show it: the last wave waits for the slowest plant in any order. We kept it because a plant that
is slow, idle or in doubt then holds back only the last wave. The bench has no such plant.

| Decision | Chosen | Not chosen, and why |
|---|---|---|
| When a plant serves | After it has passed in shadow | At its turn, passed or not. Serving would bring labels 2.5 times as fast, but a bad plant would give verdicts |
| How long a pass lasts | Every wave tests the totals again | For the run. That is valid too, but a model at the limit would need luck once, not six times |
| Who soaks in the fleet's shadow | The canaries | All required lines. One plant's night would hold back all others, which soak in their own wave anyway |
| A doubt about a line in shadow | Sends its plant to the back of the queue | Holds every wave. Among 600 lines some passing suspicion is common |
| A line with one two-slot node | Keeps its fallback, and restarts its plant's count when it joins | Shadow there. The line would have no loaded fallback for an hour or more |
| Waves that a file names | Keep their order and whole lines. Labels carry over only until a line joins | Full carry-over. `[one line], [everything]` would then promote on one line's labels |
| An HQ that has forgotten the order of the plants | Cancels the rollout | Guessing from one plant's plan, which could let a plant serve that had not passed |

Only the chosen ones were built.

## The bench's labels

The bench gave all of a plant's labels the same delay, so none came before it. The slowest of 24 labs then takes about 215 minutes, and no rule that asks each plant for
labels can ship sooner. Labels now have exponential delays around their lab's mean, as we take real ones to have, and overtake each other. **That change alone makes the
figures smaller,** so compare within the table above, not with the 682. With fixed delays an equal model takes 239 minutes, and the manual gives both.

## Small labs wasted a third of their labels

Each line's ten minutes were weighted down to the kind of disagreement with the smaller share labelled. A small lab gives a line two to four labels of each kind in that time, so
the smaller share was mostly chance, and often zero. Taking the ratio from the whole plant keeps the protection against uneven labelling. Seed 1, 64 runs:

| Minutes | By the line (ab2660a) | By the plant (b672a6d) |
|---|---|---|
| Stop 0.90 | 9.5 | 8 |
| The fleet falls to 0.90, small labs | 43 | 31 |
| One line falls to 0.50, small lab | 870 | 640 |
| Ship an equal model | 71 | 63.5 |
| The same, small labs | 270.5 | 207.5 |
| The same, with references | 90 | 80.5 |

We first meant to leave labels unweighted wherever the two shares looked alike. By arithmetic a plant that favours one kind by 20% would pass for even, and make a loss
of 2 points look like 1.4, so we did not build that.

## What got worse

**One bad line without references.** A blind line was promoted in 4 of 100 of the 682-minute rollouts, and is now in 38 of 100. The earlier waves on today's labels give 9 of 32, so it is mostly the
shorter time. One line at 0.90 went from 57 to 91 of 100. A line at 0.02% defects gets about seven labelled defects in an
hour of shadow. Asking every line for five would take the slowest about five hours, and a sharper test of suspicion would save three or four labels; both are arithmetic, not runs. The remedy
is references, which fill by themselves.

A later check on seed 90517 gave 27% in 500 runs (31 of the first 100), so 38 was a high draw, and 91 of 100 again at 0.90. A prototype of this design had let a blind line *serve* in 17%,
with rollouts of 166 minutes. To find the cause we changed one thing at a time, in a copy that was not committed (seed 77, 200 runs with second looks; 40 or 100 for the times, with coarse looks):

| Change | Promoted | Gave verdicts | Minutes to ship an equal model |
|---|---|---|---|
| None | 23% | 34% | 64 (from the table above) |
| A line's tripwire keeps its evidence from wave to wave | 23% | 34% | not run |
| That, with a limit of 5% and half the threshold | 14.5% | 26.5% | 104 |
| The fleet's shadow soaks 45 minutes | 22% | 26.5% | 78 |
| The fleet's shadow soaks 105 minutes | 6% | 7.5% | 138 |

We suspected the tripwire's fresh start in each wave, and were wrong. The cause is time. Of the 46 promoted lines, 41 had under 0.04% defects, and the other five had labs of over an hour.
The bench's blind version keeps its false rejects, so on such a line it loses under 10% of the rejects and can never trip. No line under 0.14% tripped at all. Only labels are left,
and a plant passes on its other lines' before this one has given enough. The smallest remedy is a long soak of the fleet's shadow while some line has not passed on references.
It would stay within the target of 170 minutes, and double the time of a good release on such a fleet. It is not built.

**Leaning inspectors without second looks** now always pause an equal model. The canaries had so many defects that the lean stayed under the limit, and the whole fleet has not.

**A silent plant now holds back the canaries,** since three of its lines are required from the second wave. Before, it held back only its own wave.

## Mistakes

- A tripwire lasted one wave. With waves five minutes apart, a line could trip in shadow and be forgotten by its turn. Trips now stand until the line serves.
- Doubts held only the plants that the gate chose. A plant that sends no labels is not chosen, so its doubted line would have served before it held anything.
- Label rates were measured in each wave. A wave of five minutes sees almost none of its own labels, so the next rollout would have ranked lines by noise. They now span the run.
