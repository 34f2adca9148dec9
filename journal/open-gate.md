# The gate's open bugs, and what was tried

This was the state of release 3. [Holding on suspicion](holding-on-suspicion.md) ended most of them.

| Known issue | State |
|---|---|
| Two agents' totals differ by single labels | [An attempt, and an argument](bugs/totals-give-single-labels-away.md#another-order-an-attempt-and-why-no-fix-is-whole) that no rule for cutting batches mends it whole. Batches by origin mended one of three ways |
| Ten like labels tell each | [No fix with exact counts](bugs/totals-give-single-labels-away.md#why-a-batch-of-ten-stays-open) |
| A lab picks by verdict and sends its defects first | [Two situations give the same counts](bugs/sorted-labels-withdraw-a-better-model.md) |
| `min_recall` without second looks | [Two situations give the same counts](bugs/min-recall-passes-split-lines.md) |
| Bursts slow a proof; clocks cut a fast line's runs | [An attempt](bugs/bursts-and-runs.md), which mended the first and made the second worse |
| A line that leaves during a cut takes the plant's backlog from HQ's figures | [Mended for a cancelled rollout](bugs/cancelled-widening-withdraws-an-equal-model.md). For a line, a small attempt, below. Its share of the plant's sums was not built |
| One line's careless inspector | [On the line, two situations give the same counts](bugs/false-rejects-excuse-a-blind-version.md#a-line-with-few-defects). For the plant's pooled test an attempt, below, and the same argument |
| A restart hides a loss of records during the same cut | [Mended without the restart](bugs/cancelled-widening-withdraws-an-equal-model.md). Two attempts at HQ, below. Having the agent save a run until HQ has heard it was not built |
| A late batch of second looks | [Four attempts](bugs/late-second-looks-withdraw-an-equal-model.md), each of which hid true losses from HQ's watch |
| Corrections overstate a period's false rejects | [Totals do not say which period a correction belongs to](bugs/quality-counts-negative-defects.md#corrections) |
| Labels after 30 days | [Mended from 3 days to 30](bugs/late-labels-count-for-nothing.md). An attempt at more, below. Windows on disk were not tried |
| A new trip in the last wave strands a split line | [Mended for a repeated trip](bugs/tripwire-strands-a-split-line.md). An attempt at the rest, below |
| A loss of a few points on one line passes | An attempt, below |
| Without second looks, a blind line with few defects can last a week | [Mended where the plant's other lines measure wrong labels](bugs/false-rejects-excuse-a-blind-version.md#a-line-with-few-defects). Elsewhere two situations give the same counts |
| No label clears the tripwire of release 2's agents | An attempt, below |
| Release 2's plants get their most lenient file | Two situations give the same counts, below |
| Release 2's totals catch up within seconds | An attempt, below, under totals that catch up |

**A few points on one line.** A scratch build asked each line's own labels to rule out a loss of 6%, not of half. On seed 62417 a line at 0.90 then passed in none of 20 runs, against 14. But an equal model
took a median of 1,022 minutes to ship in six runs, against 226, with labs that label every reject. The target is 480. It was not kept, and small labs were not tried. Imported references stop such a line in every run.

**Release 2's tripwire.** Only an agent can tell which labels are on parts from after a trip, and totals without that [promoted a blind version](bugs/old-labels-clear-a-tripwire.md).
A scratch build had HQ note the counts at its first sight of a trip, and take every reject among them for a caught defect that must not count. In a test of the gate, a version went blind and tripped. Then 1,500
labelled defects from before the trip arrived, as from a node with a backlog, and the wave passed. Totals carry no time, so HQ cannot tell those from later parts. It was not kept. The wait is safe, and names the upgrade.

**A split line and its plant's trip.** A scratch build let a split line serve on through a trip of the whole plant. On real processes, a version that was blind in the whole plant then passed 359 of that line's 727 defects
in 40 s, against 17 of 793 (one run each). It was not kept. Letting the line return once the trip is cleared would need a new field that nodes obey, and was not built. The wait is safe, and calls a person.

**Labels after 30 days.** A scratch build kept 180 days of windows, and the test then passed. But 90 days of 25 busy lines took 519 MB of an agent's memory. Each checkpoint took 0.45 s, and so did each label on the oldest day,
all under the lock that every record needs (one run on a busy machine). An agent also carries the plant's rollbacks, so it was not kept.

**Totals that catch up unheard.** A scratch copy tried two rules at HQ. An equal model lost and gained about 400 defects in 20,000 labels, and again in as many after the loss of all records; 1,000 draws.

| HQ passes over the step | Equal model withdrawn | A restart during a cut that loses no record, with 100 new lost defects and one corrected gain |
|---|---|---|
| As it is | 90 | Withdrawn |
| If the run is new or unnamed, and the lost or gained defects fell | 14 | **Kept** |
| Whenever the run is new | 0 | **Kept** |

Either takes a cut's whole backlog from the watch after an ordinary restart, to mend a case that needs the loss of all records, a cut and a restart. Only the first reaches release 2, which names no run. There it also
passed over plain corrections, with all the news that came beside them. Neither was kept.

**A line that leaves during a cut.** A scratch copy booked that step like any other, now that a query takes falls out of earlier periods. The figures then lose the line's own defects instead, 650 of 800 in
`TestALineThatLeavesOrReturnsMovesNoPeriodsFigures`, also with no cut, and the bug's own test still fails. For the watch that step is [the bug that passing over it mended](bugs/departed-lines-gains-withdraw-a-model.md).
From one total HQ cannot tell the line's fall from the others' rise. A whole fix would have each agent weigh every window twice, with the line and without.

**One line's careless inspector, in the plant's test.** A scratch copy gave the plant at least the sum of its lines' own allowances. The plant's half of the test then passed. Without second looks, on seed 62417, stopping a plant
at 0.90 took 70 minutes and not 58.5 (40 runs), and a fleet that falls to 0.96 took 56 and not 44 (9 runs). It was not kept, because the test's counts have a second reading. The line has three lost defects among 60 dropped
rejects, and one caught. That is a cured line whose labels are 5% wrong. It is also a version that misses 2.7 of every 3.7 defects there, with labels 0.5% wrong as in the rest of the plant. Whatever keeps the first keeps the second. Only second looks tell them apart.

**Release 2's most lenient file.** Its agents send one sum for all of a plant's lines after a promotion. 800 lost of 100,000 defects are the same totals whether the line that may lose 30% lost them, or the strict one.
HQ must keep the version in the first case, so it cannot withdraw it in the second. An upgraded agent sends each line's allowance with the sums.
