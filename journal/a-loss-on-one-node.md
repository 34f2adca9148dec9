# A loss on one node, or in one variant

**The problem.** Nothing tested a node. If one of six missed half of the defects, its line lost only 8%, and was held as late as any such line. The labels under that hold then proved a loss on the line, and withdrew the version in every plant for one machine's fault.

**The mechanism.** The agent's index keeps the node and variant of each verdict that some version rejected. The gate counts those rejects by machine, and gives each node and each variant [the label alarm](first-labels-hold.md). A machine must also lose more than the others of its line and plant in the same minutes, or a loss on the whole line would name a node.
A node's odds are the line's times the line's machines, and a variant's the plant's times its variants. So a line's nodes together add at most as many false holds as the line's own test has. [The manual](../docs/gate-figures.md#speed) has the times.

| Choice | Taken | Not taken |
|---|---|---|
| Where the counts are | Three cells for each machine in each bucket | A bucket for each machine: every test would cost five times as much |
| Where the index has the node | At the end of a slot, which release 5 never reads. Only rejects take room | In the verdict, which needs a new format and level 1. A hash in spare bits, which needs a table of names |
| Where the name travels | In the agent's report, worked out anew with its tallies | In the hold. An order's id is a hash of its fields, so release 5 would know the same order by another id. And a line's alarm can ring before labels tell its nodes apart |
| What may withdraw | A proof whose sum still has odds of 20 without any one node | Leaving out only a named node: a proof could come before the name |
| What lifts the hold | The line's labels, and the named machine's own | The line's alone: a node that loses 30% leaves a line of six under its 6% |

HQ has no counts by node. If a rollout's counts would withdraw the version, it decides again without each named node's line in turn. If one of those withdraws nothing, the wave waits. After the promotion it has only plants' counts, and leaves out the node's plant.

**What went wrong on the way.**

- One blind node of forty rang its variant's alarm after some hours, and held the plant. A variant's test now leaves out its worst node.
- A node that left during the hold could never be cleared. It now keeps nobody waiting once its line has had 50 rejects without it.
- The first version read every machine's counts twice, and took over half of each look.

**What it costs.** A line whose parts all go to one node no longer withdraws a version by itself, unless its plant has no other node: it stays held. That includes a line of two in shadow, which the demo showed by waiting for ever. Its weak line now has four nodes.
Two faulty nodes still withdraw it. A part whose views went to several nodes counts for the first on which the baseline rejected it.

## What a tester found

A model tested this in labs of real processes. Three things broke, all at HQ, and each now has a test that failed first.

| What happened | Cause | Mend |
|---|---|---|
| Following the manual withdrew the version. The faulty node was switched off and the hold lifted, and the rollback came in that second | The lift ended the node's name, while HQ's sums kept its lost defects | A line that is not held reports its suspects as if nothing had been lifted. A held line reports only the newer ones, so status does not blame a repaired node |
| A version that was bad on a two-node line in each of two plants was never withdrawn, and status said "only on the node" of the first | HQ left out all named nodes at once, however many there were | It leaves out one at a time, as a plant does |
| After the promotion, one node of six withdrew the version in both plants | The fleet's test had no suspects. Its limit is 0.5%, so one blind node in 200 would have done | It judges again without that node's plant, which tests itself |

A fourth showed in simulation. Where equal versions disagreed on 11% of the defects at one node's camera, and on 1% elsewhere, that node's line was held in 6 of 12 half days, and in none on release 5.
The margin was the plant's usual share, so only the weak demand for a net loss stood in the way. A line's or node's margin is now at least its own share of gained defects, and none of the 12 is held.

**What held.** A bad version was withdrawn in fleets of one, two and three lines of two nodes, as in release 5. Two blind nodes of a line withdrew it. One node at recall 0.1, 0.5 or 0.6 was named, and withdrew nothing.
Agents went from release 5 to this one, back and forward again on the same index, with no damage, and the counts went on rising.
