# Who fetches from whom

## The problem

At commit c2f9eac every node fetched from an agent. Two 1 Gbps ports keep up with a 100 Mbps link for 20 nodes at most:
20 nodes × 100 MB took 1.13 times the wire time, and 1.57 with the fetching agent killed. The store could already pass
chunks on as they came, so the question was only who reads from whom.

## Two designs

- **A tree laid out by the agent** (kept). The living nodes that need the version form a binary heap in roster order. A node is told
  its parent, its neighbour and its grandparent, with the plan. A request that comes early is held, so all handshakes
  happen at once, while the agent is still connecting to HQ.
- **Nodes choose** (commit 26eed31). Each node gets eight random others, and a store feeds at most four nodes. A node probes
  until it finds one that has chunks and room, and does not wait for the node itself. It was not tuned.

## Figures

`kestrel lab bench delivery --dir /dev/shm`, 100 Mbps link, 1 Gbps ports, every verdict checked, on a 32-core AMD EPYC virtual machine
that was running other work. Each figure is one run: the last node's time over wire time, and in brackets the share of
the machine that was idle before and after it.

| Run | Tree | Nodes choose |
|---|---|---|
| 47 × 61 MB | 1.058 (47, 53), 1.057 (29, 49) | 1.091 (52, 31), 1.053 (54, 60) |
| The same, `--fault kill` | 1.079 (52, 50), 1.092 (53, 58) | 1.099 (30, 38), 1.080 (57, 61) |
| The same, `--shared 0.9 --shift` | 0.171 (55, 66) | 0.163 (65, 65) |
| 200 × 100 MB | 1.072 (60, 43), 1.069 (71, 6), 1.767 (29, 19), 1.801 (6, 0) | 2.448 (29, 9), 3.925 (11, 26), 1.554 (14, 13), 2.057 (30, 42) |
| The same, `--fault kill` | 1.413 (31, 18), 1.882 (30, 24), 1.174 (15, 18), 4.912 (0, 19) | 2.118 (16, 41), 1.943 (23, 19), 1.347 (9, 40), 2.135 (39, 41) |
| 200 × 100 MB, fixed chunks, idle share not noted | 1.117; with the kill 1.112 | 1.124 |

Four more runs of the tree with 200 nodes, at load averages above 100, gave 1.310, 2.567, 1.560 with `--fault freeze`, and one that
ended with a stalled line at a load average of 665.

**The figures do not separate the two.** At 47 nodes they are level. At 200 the other work decides: a relay costs about 0.065 of a core at
100 Mbps, so 200 of them and the lab's LAN need about 17 free cores. A profile of the nodes was flat: SHA-256 12%, AES-GCM 11%, and
much of the rest in the kernel. The tree is kept because it has fewer steps: one connection and two requests a node, no
probes or refusals, no limit on readers, and no rings among nodes.

With the tree only:

| Run | Result |
|---|---|
| 60 × 600 MB | 1.010; link payload 1.006 |
| 47 × 100 MB, `--fault freeze` | 1.172; payload 1.086 |
| 12 × 30 MB, `--link-cap 40Mbps` | 1.033 of the time at the cap |
| 30 × 50 MB, `--lan-cap 200Mbps` | 1.544, which fits an agent that feeds the other agent and both top nodes |

The payload with 200 nodes was 1.022 at best, of which 0.019 was reports going up. A struck agent takes with it whatever its socket
had received and it had not passed on: 1.03 to 1.05 in most runs with a kill, and up to 1.21 on the overloaded machine.

## Small models

A node used to pay a handshake and nine fsyncs for a 1 MB model. Now it uses its open connection, gets no tree, and syncs a minute later;
`strace` showed no connect and no fsync of the model. 125 nodes on a real disk held 1 MB after 0.26 and 0.28 s, against 0.43 s twice at c2f9eac.
The check of every byte before a load stays, since it is what makes the late sync safe.

## Canary plants first

HQ cannot tell a full uplink from a slow link without slowing someone to find out, so the operator states `uplink_cap`, and prefetching
yields under it. A trial that pauses the prefetches was considered and not built: a sender sees rates only through megabytes of socket
buffer, so the pause would have to last seconds. Four plants, 50 MB, one run each:

| Uplink | Cap | Canary plant holds it | All hold it |
|---|---|---|---|
| 200 Mbps | none | 8.20 s | 8.19 s |
| 200 Mbps | 190 Mbps | 4.24 s | 8.62 s |
| 500 Mbps | none | 4.31 s | 4.32 s |
| 500 Mbps | 475 Mbps | 4.30 s | 4.29 s |

## A wrong measurement

Widening first seemed to take up to 2.9 s for a load of 0.5 s. The clock started at `kestrel rollout advance`, and HQ's log showed the gate then
waiting a second for the canary's counts. Timed from the start of the wave it took 0.81 s. With 800 MB and a 3 s load it took 4.14 s on a saturated
machine; that includes the check of every byte.

## Known weak spots

- A node that is itself short of CPU takes its source for slow and looks for another, which costs more CPU.
- A frozen agent leaves the link idle for up to 2.5 s, and a frozen relay holds its readers for 3 s.
