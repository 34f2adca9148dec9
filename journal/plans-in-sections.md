# Only a plan's changed sections are made and sent

## The problem

With 2,000 model names, a plant of 125 nodes has some 220 of them. Its plan took 48 kB and over 7 ms to make and pack, for a change under any one name. Each node got and decoded all of it.

## The design

HQ signs a header with the hash of each section. An agent names the sections that it has, and a node names its plan. Each completes what it gets from its own plan before anything else sees it, so no rule of an agent or node changed. A decoded section is shared with the next plan.

A replica notes which model names each change concerns, and keeps the packed sections of each plant. It then makes the plan of a plant whose lines list only the changed names, and those that the header speaks of. Random tests and `lab/sim` compare that with the plan made from nothing.

## What lost

| Option | Why |
|---|---|
| **A node keeps only its line's sections** | The format allows it (`Signed.ForLine`), and nothing uses it. A line with 100 of 220 names would keep 53 kB, not 100, and a change would travel in the same 7 kB. But a node stamps an epoch once any other node has that plan, and agents on empty disks get theirs from any node. With parts, a dead line would keep a cut-off plant's agents from having a plan, and a node on an old disk could hear of a higher epoch that nobody can give it. Mending that needs chosen nodes that hold all, and a new rule for copies |
| Packing all sections each time, and sending the changed ones | 12 ms, which is slower than one piece. Small blocks compress slowly and badly |
| Keeping the sections decoded at HQ | About 1 MB for each plant, by estimate, where the packed ones take 90 kB |
| A node lists its sections, as an agent does | 2.4 kB in every poll |
| An agent names only its plan, as a node does | The replica that answers may never have made that plan |
| Sections at level 0 | Machines store a plan as it comes, and must be able to go back to release 5 |

## Beside release 5

Only HQ can sign a plan in one piece. So an agent asks for sections once it has heard that the other agent and all nodes at work read them. If it then hears a machine of release 5, it fetches the same plan again in one piece. Until that comes, the node gets withdrawals as stop orders. An upgraded fleet would have stayed at level 0 for ever, so `hq raise-level` is new.

## The gain, and the cost

`BenchmarkNames` in `hq/tracker`, in one run on a busy machine:

| One plant's plan | Time | Bytes |
|---|---|---|
| In one piece | 7.4 ms | 47,600 |
| In sections, from nothing | 11.8 ms | 85,800 |
| After a rollout's start | 0.12 ms | 5,500 |

In [the lab with 100 names a line](an-epoch-for-each-plant.md#the-gain), before and after:

| | In one piece | In sections |
|---|---|---|
| Sent to a plant for each of its own changes | 145 kB (release 5: 104) | 32 kB |
| Sent to each plant for a rollback | 89 kB | 33 kB |
| HQ's processor time for ten rollbacks | 3.6 s | 2.9 s |
| Agents'; nodes' | 14.4; 5.3 s | 14.6; 5.0 s |
| Saves | 1,642 | 1,580 |

An old answer that a link plays again may lack sections which the agent no longer has. The agent then logs that it refused a plan, where it used to drop it in silence.

Both agents may hear all three replicas, so a plan crosses the link up to six times. I had expected agents and nodes to gain from decoding less, and they did not measurably.

Most of the 5,500 bytes are the header's hashes. A tree of hashes would cut them, and was not built.

A machine's first plan, each save and each plan that nodes show each other are now 1.8 times as large in such a plant. The list of withdrawals is one section, and still travels whole with each rollback.
