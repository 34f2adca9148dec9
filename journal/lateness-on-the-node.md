# Lateness that is not the model's

**Problem.** The gate withdrew models that were the same as the incumbent, for lateness that the node had made. And with 62 ms models, inside the deadline, 15 parts in 16 had no second opinion.

## A swap scored parts twice

A node that changed version in mid-part threw the score away and began again. That was the simplest way to keep the fence last. The fence is still last, but it now asks whether the
score in hand may be stamped: a good version's may, after a move forward, and after a fall-back the second opinion is already there.

Sixteen two-slot nodes, simulated models of 60 ms, five rollouts and their rollbacks, one run each on a busy machine:

| Build | Verdicts | Over 80 ms | Over 110 ms |
|---|---|---|---|
| `2263161` | 1,608 | 70 | 60 |
| After | 2,576 | 6 | 0 |

## Shedding second opinions

The old rule shed them whenever a verdict took three quarters of the deadline, whether or not they were the cause. Now only late verdicts shed them, and a verdict waits for 15/16 of the deadline.
With 62 ms models, none of 55 defects that only the candidate passed left unmarked.

Shedding part by part has a second fault once the gate compares the two versions. The serving one gets every part and queues, and the other gets few and never does. We simulated
two equal models that share one core, with random arrivals, 40,000 parts a case. The script was throwaway, and neither rule was timed on real runners.

| Work, and parts a second | Rule | Parts scored twice | Verdicts late | Of those scored twice, late: serving / second |
|---|---|---|---|---|
| 20 ms, 8 | Part by part | 49% | 2.1% | 3.3% / 2.2% |
| | Runs of 20 | 76% | 5.1% | 6.6% / 6.7% |
| 15 ms, 20 | Part by part | 45% | 3.6% | 5.4% / 2.7% |
| | Runs of 20 | 45% | 6.5% | 14.1% / 13.8% |
| 20 ms, 13 | Part by part | 35% | 4.0% | 6.7% / 3.2% |
| | Runs of 20 | 21% | 4.2% | 19.5% / 18.9% |
| 30 ms, 8 | Part by part | 18% | 6.9% | 16.9% / 7.1% |
| | Runs of 20 | 6% | 3.4% | 39.7% / 38.7% |
| 30 ms, 13 | Part by part | 14% | 13.5% | 28.5% / 8.8% |
| | Runs of 20 | 6% | 8.3% | 65.2% / 63.2% |

Part by part, an equal model looks up to three times as late when it serves. In runs the two agree within two points, so we took runs. They cost more late verdicts under light
pressure, since up to two in 20 are tolerated, and fewer under heavy. The parts scored twice are much later than the rest, so the versions' shares must be compared on the same parts.
