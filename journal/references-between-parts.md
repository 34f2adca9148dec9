# Finding time for references between live parts

**Problem.** A line must score some 1,500 images with two models while it judges 40 parts a second within 80 ms. A model is a child process that takes one
part at a time and cannot be interrupted. With 45 ms a part, one that arrives just after a reference has begun is judged after 90 ms. A node has no memory
for a third copy of a model, and an accelerator knows no priorities, so niceness and SIGSTOP were not built.

## The rivals

All are in d5a5b7a, chosen by `KESTREL_SCORING_POLICY`, and were removed in 7c4d28d.

| Design | A reference begins | A part that meets one |
|---|---|---|
| Queue | Always | Waits |
| Idle | When no part is in hand | Waits |
| Divert | When no part is in hand | Goes to a mate, unless it can spare the wait |
| Gaps | When it will end before the next part is due | Waits |
| **Gaps, then divert** | As in gaps; with no gap for 10 s, as in divert, if the mates have room | As in divert |

Real processes, `BenchmarkScoringReferences`: late parts, the twin line's in brackets, and the time for the set. One run each, at a load of 100 to 200 on 32 cores.

| | 5 nodes, 45 ms | 2 nodes, 30 ms |
|---|---|---|
| Queue | 129 (1), 120 s | 1,323 (0), 129 s |
| Idle | 104 (0), 115 s | 0 (0), 131 s |
| Divert | 1 (0), 80 s | 1,153 (0), 90 s |
| Chosen | 2 (3), 190 s | 0 (0), 152 s |

Those were the calmest of six rounds. In the others the load reached 360, and the twin itself had up to 30% late parts. The chosen design's worst there were 503
against 374 (5 nodes, 45 ms, uneven) and 347 against 132 (2 nodes, 30 ms), before the last fixes below. To see small differences at all, I then played the same rule in
virtual time (`TestScoringMakesNoPartLateInVirtualTime`), on six lines under three rhythms. Without scoring, no part is late there.

| | Cases of 18 with late parts | Worst | Cases unfinished after 10 minutes |
|---|---|---|---|
| Queue | 12 | 31% | 0 |
| Idle | 9 | 15% | 0 |
| Divert | 2 | 15% | 0 |
| Gaps | 2, each at the first part after a stop | 0.5% | 3 |
| Chosen | 0 | 0 | 1 |

Divert is twice as fast where mates have room, and it was tempting to step out at once on such lines. But it costs a second upload for one part in twelve, and it relies on
a station that fails over well, which only ours is known to do. Where a gap exists, the station sees nothing. The simulation also flatters it: it has no hedging, and
found no late part on the steady line of two that really had 1,153. A loss shows after a fifth of the set, so the slower way still stops a bad model within a minute.

A candidate in shadow needs none of this. It holds up no verdict, so it scores without a pause, and its node skips second opinions meanwhile.

## What went wrong on the way

- **Diverting made parts late, through our own client.** In the first round divert had 310 late parts on five nodes, more than idle's 138. The Go client did not count a part that a
  node took for a mate as that node's turn, so the next part went there too, 25 ms later. That also hit every one-slot swap. Fixed in 98b2570.
- **Before and after is no comparison on a shared machine.** The first benchmark counted late parts afterwards, when the load had fallen. Hence the twin.
- **Two rules left a band between them.** Stepping out went by a low quantile of the gaps, and fitting by the shortest. A model in between did neither. Stepping out now follows from having found nothing.
- **The mean gap hid an overload.** One stall raised it, a line of three stepped out, and its other two nodes made 1,181 parts late against the twin's 495. It is the median now.
- **Waiting for a task counted as finding no gap,** so nodes stepped out on lines that had gaps.
- **A thinner margin for busy lines** (4e39c78) let three nodes at 45 ms get through 1,413 images in 240 s, at 21 late parts against 0, and 0.7% in virtual time. No part may be late for a reference, so it went. Such
  a line can now hold a rollout until it stops, and says so. Even without it, that line had 7 late parts against 0.
