# The baseline

Later measurements are compared with commit **`c2f9eac`**, the first at which the demo, the lab, both benchmarks and the tests of the five
promises ran on real processes. It already had two agents a plant and the paired gate. Nodes fetched only from their agents, and learned of
a rollback from the whole signed plan.

| Benchmark | Machine | Runs | Result |
|---|---|---|---|
| Rollback, 3,000 nodes in 24 plants | 32 cores, quiet | 6 | 989, 1,561, 1,623, 1,658, 1,732, 1,853 ms |
| Rollback, 1,500 nodes | The same size | 5 | 556, 634, 647, 778, 801 ms |
| Rollback, 750 nodes | 8 cores, quiet | 3 | 577, 778, 782 ms |
| Rollback of one-slot lines, 300 ms loads | 32 cores, quiet | 6 | 2,311 to 2,430 ms |
| Delivery of 100 MB to 60 nodes | 32 cores, quiet | 3 | 5.445, 5.450, 5.465 times the wire time; 1.019 to 1.022 copies crossed the link |

We did not run 600 MB to 60 nodes at this commit, only later. By the ratio above it would take over four minutes.

## Beside the finished system

These alternated on one 32-core machine, against `94ea2a9` for delivery and `51a9ea3` for rollback, with the baseline unchanged.

| Benchmark | Baseline | Then |
|---|---|---|
| Rollback, 1,500 nodes, ms | 585, 670, 621; 346, 471, 502; 525, 422, 547 | 90, 120, 84; 81, 97, 86; 75, 90, 95 |
| Delivery of 100 MB to 60 nodes, over wire time | 5.545, 5.112, 5.106 | 1.037, 1.028, 1.056 |

Rollback is 5.8 times as fast by the medians, and delivery 4.9 times. The peers' figures that set our targets came from prototypes; we measured no peer ourselves.

## The baseline needs help to give a figure

Unchanged, its 3,000-node benchmark stalled a line in all three tries on the quiet machine, and so gave no result. For the first table's two top rows we
built it with stalls excused (`!v.Overloaded.Load()` made `false` in `lab/check/verdicts.go`) and with nodes at niceness 19, as the lab now runs
them; for the second, also with today's share of cores for the cameras. That favours the baseline. Those labs were ended by a time limit before their
last run, so their checks of epochs did not run.

## What we got wrong about measuring

- **The cameras were the first bottleneck, twice.** An open-loop generator with no bound on waiting parts grew to over 60 GB once the machine fell
  behind. With a bound, the machine still never recovered from a burst although a quarter of it was idle: each overdue part woke 50 times a second to
  see whether it might ask another node. That was a fault of the station client, and overdue parts now look ever less often.
- **A download of 10 s was too short to fill 24 links at once.** With 3,000 nodes on one machine, some were four fifths done before the rollback could
  begin, and the benchmark gave no figure. It now lasts 25 s.
- **A quarter of the fleet on a quarter of the cores is not a model of the whole.** 750 nodes left 8 cores 75% idle at rest and rolled back in 110 ms.
  3,000 nodes on 32 cores did anything from 170 ms to 4.8 s with the same design, depending on the machine and the minute. We did not find out
  how much of that is shared caches, hyperthreads, the one disk or the host's other tenants. Only separate machines gave a steady answer.
