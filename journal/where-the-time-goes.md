# Where the time goes at full size

## The question

In a rollout and a rollback of release 5 on 3,000 nodes, when have half, 90% and all of the machines ended each phase, and what were they doing until then?
One machine cannot say: 3,000 nodes and their cameras keep about 30 cores busy at rest. On four cores for a plant, [earlier runs](the-gate-at-full-size.md) measured mostly the queue for a core.
So the smallest cluster that answers it has eight cores for each of 24 plants, three machines for HQ and one for the operator.

## A second question

On those machines the last nodes were always on the ones whose cores were stolen, and a large model kept the shared cores busy. Real nodes share none.
What do the phases look like when each node has a machine, and the model has 600 MB? Plants do not depend on each other, so one plant of 125 one-core machines answers it.

## The method

The build was release 5, `3c86e95d`. `tools/machines` drove it, and `machines phases` made the table. A phase's times come from the machines' own logs, on one shared clock, and count from the start of the command.
Each host read `/proc/stat` and its network counters four times a second, and every 20 ms around a rollback. Every run is here, and none was repeated.

| | Shared hosts | A machine for each node |
|---|---|---|
| Fleet | 24 plants, 3,000 nodes, 24,960 parts a second | One plant, 125 nodes, 1,040 parts a second |
| A plant has | One machine of 8 cores for its agents, nodes and cameras | 8 cores for its agents and cameras, and one core for each node, at 1 Gbps |
| The large model | 100 MB, since 125 copies of 200 MB do not fit such a disk | 600 MB |

Links had 100 Mbps and 30 ms. All were virtual machines on hosts with other tenants, whose network is a tunnel that uses their own cores. Models were simulated, and every node had its fallback loaded.
All 17.4 million verdicts were right for their stamps. **We did not run 3,000 separate machines:** they are more than we can borrow.

## The table

Ranges run from the best run to the worst. The shares are of the cores of the machines in that row, from the command until the 90%. Sending is computing in the kernel, and the link's rate shows how much was sent.

| Job and phase | Runs | Limit | Half | 90% | Last | Programs | Kernel | Disk | Stolen | Idle | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|---|---|
| **3,000 nodes on shared hosts** | | | | | | | | | | | |
| Rollback: a node has switched | 3 | 27 ms | 49-63 ms | 104-173 | 450-723 | 25-30% | 14-18% | 0-1% | 21-28% | 24-40% | Slower machines: three hosts had most of them, and lost 37-67% of their cores |
| The same, with the leader and 24 agents killed | 3 | 27 ms | 62-76 ms | 115-156 | 478-667 | 23-27% | 17-18% | 0% | 17-36% | 20-41% | The same |
| From a loss of half the defects to that switch | 1 | 3 s | 5.07 s | 5.16 | 5.58 | 11% | 9% | 0% | 20% | 59% | They waited for labels. The tail is the rollback's |
| 1 MB to all at once: an agent has it | 7 | 0.14 s | 0.4-1.1 s | 0.7-2.6 | 1.1-4.3 | 18-24% | 14-17% | 1-2% | 14-28% | 36-46% | Slower machines |
| A node serves it | 7 | 0.2 s | 2.2-2.5 s | 3.7-4.7 | 4.6-5.8 | 18-24% | 15-17% | 1-2% | 15-27% | 37-44% | They waited their turn, and then slower machines |
| 100 MB to all at once: an agent has it | 3 | 8 s | 13-17 s | 31-35 | 48 to over 70 | 28-29% | 44-47% | 7-9% | 7-10% | 9-10% | The agents queued for cores with 125 nodes. The link carried 23-26 Mbps |
| A node has it | 3 | 8 s | 23-24 s | 32-48 | 53 to over 70 | 24-29% | 35-47% | 7-10% | 7-10% | 10-20% | Whole plants, whose hosts were 30-58% busy |
| A node serves it | 3 | 8 s | 30-32 s | 43-55 | 66 to over 70 | 23-26% | 33-40% | 6-8% | 7-11% | 19-25% | The same. In two runs 104 and 241 nodes never did, and are left out |
| Seven gated waves, with soaks cut to 15 s: a node serves | 1 | 90 s | 147 s | 175 | 188 | 12% | 10% | 0% | 22% | 57% | They waited for their wave, and then for their line's labels |
| **125 nodes on their own machines** | | | | | | | | | | | |
| Rollback: a node has switched | 6 | 27 ms | 41-92 ms | 44-101 | 49-112 | 3-4% | 3-5% | 0% | 2-4% | 88-92% | No tail. They waited for the order |
| The same, with the leader and an agent killed | 3 | 27 ms | 50-61 ms | 53-64 | 62-108 | 4-5% | 6% | 0% | 4% | 85-86% | Single machines that lost 10-56% of their core |
| 1 MB: an agent has it | 6 | 0.14 s | 0.27-0.46 s | The same | The same | 7-15% | 10-14% | 0-1% | 0-18% | 55-81% | No tail |
| A node serves it | 6 | 0.2 s | 2.0-2.1 s | 3.6-3.8 | 3.8-3.9 | 2% | 4-5% | 0% | 2-3% | 91% | They waited their turn: 30 ms for each node before them in the fleet file |
| 600 MB: an agent has it | 3 | 48 s | 48.8-49.2 s | The same | The same | 8% | 12-13% | 0% | 3-6% | 74-77% | No tail. They waited for the link, which was full |
| A node has it | 3 | 48 s | 48.9-49.2 s | 48.9-49.3 | 49.1-49.3 | 10% | 27-29% | 0% | 5-6% | 55-58% | No tail. Each took 98 Mbps |
| A node serves it | 3 | 48 s | 53.7-54.4 s | 54.5-55.2 | 55.3-57.2 | 9-10% | 28-30% | 0% | 5% | 55-57% | The load took the rest. Single machines were slower |

| Single parts | Typical | Slowest 1% | Late | Unjudged | Stalls |
|---|---|---|---|---|---|
| Shared hosts, 1 MB | 1.3 ms | Over 80 ms; 2.1 s in the worst plant | 1.7% | 5,097 of 11.3 million | 1,467, up to 8.4 s |
| Shared hosts, 100 MB | 1.9-2.4 ms | Over 1.7-3.3 s; 6.8-11.6 s in the worst plant | 21-23% | 44,022-68,336 of 1.8 million | About 3,500 in each, up to 29 s |
| Own machines, 1 MB | 3.4 ms | Over 23 ms | 0 | 0 | 0 |
| Own machines, 600 MB | 3.5 ms | Over 25 ms | 12 of 208,995 | 0 | 0 |

The cameras got the last bad verdict of a command's rollback after 431-1,989 ms on shared hosts, and after 49-113 ms on own machines.

**How the limits were counted.** A rollback needs 15 ms on the link, and we estimate 9 to start a small program and make its TLS handshake, and 3 to wake a plant's nodes.
A delivery needs the model's bits over 100 Mbps, and two round trips. We left out the least time for a load, which we did not measure. The drop needs the 3 s that a pass's label takes here. The seventh wave needs six soaks.

## What it says

- **On machines of their own, a large delivery is at 1.02 times its limit,** and the whole job at 1.15 to 1.19. What is left is the load, 5 to 8 s.
- **A rollback there is at 1.8 to 4.1 times its limit.** The nodes are idle, and 90% of them switch within 10 ms of the half. So the time goes before the plant. The command itself took 42 to 73 ms.
- **A small model waits on purpose,** for 19 times its limit. The turns protect hosts that nodes share, and cost every other plant 3.5 s. Agents that admit lines as fast as they cope would serve both.
- **On shared hosts, the rollback's tail is stolen cores.** The 168 rollbacks of single plants with the 1 MB model sort by it:

  | Stolen around the command | Plants' rollbacks | Median | Worst |
  |---|---|---|---|
  | Under 10% | 91 | 78 ms | 150 |
  | 10 to 30% | 24 | 93 | 152 |
  | 30 to 45% | 18 | 131 | 445 |
  | Over 45% | 35 | 332 | 1,025 |

  Nothing can move a node's switch to another machine, so only less work for each node shortens that tail.
- **The hard case is a large model on shared hosts, and theft does not explain it.** Lines stalled for up to 29 s while only a tenth of the cores was stolen. The kernel took more than the programs, and the link was three quarters idle.
  Nothing lets verdicts go before a transfer, or limits how many nodes of one host fetch at once. That is the first thing to mend, and these three runs are its baseline.

## Wrong guesses, and what is not known

We expected stolen cores to explain every tail, as in the earlier runs. With 100 MB, several of the slowest plants lost under 10%, and their cores were far from full. One such plant refused labels because its disk was too slow, so we suspect the shared disk.
The counters cannot confirm that: Linux counts a wait for the disk only on a core that is otherwise idle. We took no profile, so the kernel's share is not split into copying, page faults and the tunnel.
