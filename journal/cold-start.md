# Starting a cut-off plant without its agents

## The problem

A booted node waited for HQ or for both agents, since either might know a newer plan than its disk. So a plant that lost power while its link was
down judged nothing if one agent stayed dead. Nor did it if the name server was behind the link, or if only the nodes came back.

No quorum gives both a start with machines missing and safety against an old disk. A stamp is safe only if its copies on other nodes
are at least the nodes unheard at the boot plus the old disks. Small models, searched exhaustively before we built anything, ruled out a majority of nodes: it starts none when half
the lines are switched off, fails across a change of roster, and deadlocks `rollback --to` on one-slot nodes.
We took one copy and a wait of 10 s, which [package swap](../internal/node/swap/doc.go) describes.

## Choices within that

**Who tells a node of its copy?** The agents, who hear every node's saved epoch anyway. It costs one more answer for each plan, and no
connection between nodes. They also wait for their own disk first, or both could later vouch for a lower epoch. That wait used to come before the plan was passed on, and now holds up only the stamp.

**When does a node ask the others?** After a second. 200 nodes that all ask each other make 40,000 handshakes, and a plant that HQ answers has started by then.

**A fallback that the stamped plan lacks.** After `rollback --to`, the old epoch does not allow the new version, and the new epoch is not on the disk yet.

| Option | Why not |
|---|---|
| Keep the old epoch, as before | The verdict names a pair that no plan allowed |
| Stamp the new one unsaved | A power cut then takes an intact disk back in time |
| Answer 503 until it is saved | Every node of the line does so at the same moment |
| **Save the plan before putting it in force** | Taken. For one sync the node goes on as it did under the notice, with `reinspect` |

The same waiting place takes a plan that a running node gets from a booting one and cannot obey yet.

**Names.** The lookup always runs, and the remembered answer is used if it fails or takes 200 ms. Using the remembered one first would follow a
machine that has moved only after a failure, and a neighbour that has taken its address does not fail the handshake.

## What we had wrong

- "After 10 s one answer is enough" fails if the switch boots more slowly than the PCs. All machines then answer within a second or so, and the first may be the stale one.
  A node now also waits 2 s after its first answer.
- An empty disk stayed silent only until it had started. It then started on the others' word, answered, and so completed "all other nodes" for a node on an old disk, whose only copy
  it had held. The simulation found that in 1 of 200 schedules.
- A node does not move forward while every other node of its plant is held on a notice, since none of them has saved the plan. That takes a very small plant, and we left it.
- Five rules survived 400 random schedules as mutants. Faults now aim at them: the power fails just as a node stamps, the holders come back last, and old answers are delivered again.
  Each is now caught within 100.

## Measured

Two lines of three nodes on one machine, with the link cut and one agent dead, judged again 1.0 s after they were started, and as soon with both agents dead. With a node missing too, it is the 10 s.
