# The gate's open bugs, and what was tried

| Known issue | State |
|---|---|
| Two agents' totals differ by single labels | [An attempt, and an argument](bug-totals-give-single-labels-away.md#another-order-an-attempt-and-why-no-fix-is-whole) that no rule for cutting batches mends it whole. Batches by origin mended one of three ways |
| Ten like labels tell each | [No fix with exact counts](bug-totals-give-single-labels-away.md#why-a-batch-of-ten-stays-open) |
| A lab picks by verdict and sends its defects first | [Two situations give the same counts](bug-sorted-labels-withdraw-a-better-model.md) |
| `min_recall` without second looks | [Two situations give the same counts](bug-min-recall-passes-split-lines.md) |
| Bursts slow a proof; clocks cut a fast line's runs | [An attempt](bug-bursts-and-runs.md), which mended the first and made the second worse |
| A line that leaves during a cut takes the plant's backlog from HQ's figures | [Mended for a cancelled rollout](bug-cancelled-widening-withdraws-an-equal-model.md). For a line, HQ would need its share of the plant's sums, which the plant weighs together. That was not built |
| One line's careless inspector | [On the line, two situations give the same counts](bug-false-rejects-excuse-a-blind-version.md#a-line-with-few-defects). No attempt at the plant's pooled test |
| A restart hides a loss of records during the same cut | [Mended without the restart](bug-cancelled-widening-withdraws-an-equal-model.md). The agent would have to save a run until HQ has heard it, which was not built |
| A late batch of second looks | [An attempt](bug-late-second-looks-withdraw-an-equal-model.md), which hid true losses from HQ's watch and was undone |
| Corrections overstate a period's false rejects | [Totals do not say which period a correction belongs to](bug-quality-counts-negative-defects.md#corrections) |
| Labels after 30 days | [Mended from 3 days to 30](bug-late-labels-count-for-nothing.md). An attempt at more, below. Windows on disk were not tried |
| A new trip in the last wave strands a split line | [Mended for a repeated trip](bug-tripwire-strands-a-split-line.md). An attempt at the rest, below |
| A loss of a few points on one line passes | An attempt, below |
| Without second looks, a blind line with few defects can last a week | [Mended where the plant's other lines measure wrong labels](bug-false-rejects-excuse-a-blind-version.md#a-line-with-few-defects). Elsewhere two situations give the same counts |
| No label clears the tripwire of release 2's agents | An attempt, below |

**A few points on one line.** A scratch build asked each line's own labels to rule out a loss of 6%, not of half. On seed 62417 a line at 0.90 then passed in none of 20 runs, against 14. But an equal model
took a median of 1,022 minutes to ship in six runs, against 226, with labs that label every reject. The target is 480. It was not kept, and small labs were not tried. Imported references stop such a line in every run.

**Release 2's tripwire.** Only an agent can tell which labels are on parts from after a trip, and totals without that [promoted a blind version](bug-old-labels-clear-a-tripwire.md).
A scratch build had HQ note the counts at its first sight of a trip, and take every reject among them for a caught defect that must not count. In a test of the gate, a version went blind and tripped. Then 1,500
labelled defects from before the trip arrived, as from a node with a backlog, and the wave passed. Totals carry no time, so HQ cannot tell those from later parts. It was not kept. The wait is safe, and names the upgrade.

**A split line and its plant's trip.** A scratch build let a split line serve on through a trip of the whole plant. On real processes, a version that was blind in the whole plant then passed 359 of that line's 727 defects
in 40 s, against 17 of 793 (one run each). It was not kept. Letting the line return once the trip is cleared would need a new field that nodes obey, and was not built. The wait is safe, and calls a person.

**Labels after 30 days.** A scratch build kept 180 days of windows, and the test then passed. But 90 days of 25 busy lines took 519 MB of an agent's memory. Each checkpoint took 0.45 s, and so did each label on the oldest day,
all under the lock that every record needs (one run on a busy machine). An agent also carries the plant's rollbacks, so it was not kept.
