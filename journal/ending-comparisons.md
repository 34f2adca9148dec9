# A comparison has an end

## The problem

Any loaded good version gave a second opinion, for ever. A model that was replaced because it rejected 30% of good parts went on diverting them as
`reinspect`. After `rollback v3 --to v1`, v1 was compared with v2, which the operator had skipped on purpose, and was withdrawn from the whole fleet for being weaker.

## Who gives the opinion

The node remembers the version that it moved forward from, and forgets it when it falls back or loads the next candidate. HQ could have put that version into the plan,
but it would have to guess for a line that it does not hear, and a wrong guess is a comparison with a version that the line never ran. The cost of
the node's memory is that a node on a new disk takes no part in the watch until the next promotion.

To a node, `--to` looks like a step forward, so HQ marks that release as not compared, as it does one whose rollout turned the comparison off.

## The cap

The watch needs labels for some disagreements, and a mark is what gets a part labelled. Each marked part must have a known chance, or the counts are biased.

| Sampler | Why, or why not |
|---|---|
| Mark until a budget is spent | The chance is then zero, and a loss that begins in that stretch is never seen |
| Chance = cap / long-run rate | Worked out on paper only: after a step from 0.1% to 30%, a window of 10,000 parts marks about five times the cap before it catches up |
| **A credit that grows by the cap with each part; without credit, chance = cap / recent rate** | Built. A quiet line saves up 50 certain marks, so a run of missed defects is marked in full |

At first the credit just drifted below zero, and at a rate of 95% a million parts got 5,130 marks for a cap of 5,000. Debt now lowers the chance, and the test
holds the marks within 2% above the cap and the weighted count within 5% of the truth, at rates from 0.1% to 95%.

## Sending a line back

A rollout of an older version compares it with its successor, which it usually loses. At first that withdrew the older version from the whole
fleet, also from lines that had nothing else, and the command only warned of it. Turning the comparison off by default was the other way, but
a weaker model would then return with no gate at all. So the gate runs as usual, and its rollback becomes a cancellation. In a lab, with a recall
of 0.6 against 0.99, it cancelled after 16 s, and the other line kept the older version.

`rollout plan` went on saying "rolls back" for such a rollout, because it printed the gate's rules and the exception lay where they are applied. Both now ask the rollout.

## The skipped version serves for a moment

After `rollback v3 --to v1` a line serves v2 until v1 has loaded. A node has v3 and v2 in memory, and usually no v1 on its disk, so for that time one
of the two must judge. We ran both, on two lines of two nodes with a load of 1 s, and counted verdicts from the start of the command (one run each):

| Meanwhile | Verdicts of the withdrawn v3 | Of v2 |
|---|---|---|
| Fall back to v2, then load v1 | 4 | 84 |
| Stay on v3, marked `reinspect` (forced by withdrawing v2 first) | 84 | 0 |

With a real model the second row is a download and a load long, and it has no end if v1 never arrives. v3 is known to be bad, and v2 passed its gates and
was only passed over. So the first stays. Marking v2's verdicts would send a line's whole output to re-inspection for a version that nobody has called bad.
What was wrong was the answer, "will serve v1". It now names the version in between, and says to roll that back if it must not serve.
