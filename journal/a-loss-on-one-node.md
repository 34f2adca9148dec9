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

HQ has no counts by node. If a rollout's counts would withdraw the version, it decides again without the lines that have a named node. If that withdraws nothing, the wave waits.

**What went wrong on the way.**

- One blind node of forty rang its variant's alarm after some hours, and held the plant. A variant's test now leaves out its worst node.
- A node that left during the hold could never be cleared. It now keeps nobody waiting once its line has had 50 rejects without it.
- The first version read every machine's counts twice, and took over half of each look.

**What it costs.** A line whose parts all go to one node no longer withdraws a version by itself, unless its plant has no other node: it stays held. That includes a line of two in shadow, which the demo showed by waiting for ever. Its weak line now has four nodes.
Two faulty nodes in one plant still withdraw it.
After the promotion HQ's test has the node's counts too, so in a fleet of a few nodes one can still hold or withdraw the version everywhere. A part whose views went to several nodes counts for the first on which the baseline rejected it.
