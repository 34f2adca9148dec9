# Slow is not gone

HQ's tests run some thirty clusters in one process. With the race detector, on 32 cores at a load of 100 to 185, that process had no idle
processor for 30 s, and up to 644 goroutines waiting for one. Each failure was first taken for noise. Three showed a final answer that rested on a short timer:

| Failure | The timer | Now |
|---|---|---|
| A publish: "a majority of replicas cannot store the model" | 3 s for the holder to answer a replica, 5 s for replicas to answer the leader | The publisher asks again, unless the holder has refused or been silent for 21 s. The leader has just heard from a majority, so most cannot be gone |
| A good token was "unknown" without a majority | An empty replica's refusal waited 1 s for a better answer | Only a good answer starts that timer. The price: with a frozen replica and no majority, a bad token is refused late |
| A restore: "no answer from hq/2 and hq/3" | 2 s | Silent replicas are asked again for half of the override's 15 s. A refused connection still fails at once |

A fourth was [a revoked token that forced a start](what-outlives-a-restore.md#a-revoked-token-that-forced-a-start). Longer timers would have made each
rarer and left it in. We built no rival designs.

Two more failures in those runs got the right answer for a starved machine, and were left: no connection in 5 s, and no leader in time for a change.

## A timeout that was not the load's

The test of a blind split line, then at a recall of 0.3, once waited 90 s for its tripwire. We blamed the load. But the wave had begun 25 s before the end of a
ten-minute window, and dense defects at the start of each window count as one run. The watch alone, at 40 parts a second and 20 seeds for each case, took:

| The window ends after | never | 60 s | 25 s | 15 s | 5 s |
|---|---|---|---|---|---|
| Recall 0.3, median and longest, in s | 53, 80 | 53, 90 | 84, 103 | 95, 109 | 75, 93 |
| Recall 0 | 22, 25 | 22, 25 | 22, 38 | 35, 38 | 28, 32 |

So the result depended on the time of day. `TestHalvesOfALineProveALossWhereverAWindowEnds` now holds that case, in virtual time.
