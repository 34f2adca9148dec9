# Figures of earlier releases

[The manual](../docs/performance.md) has only the latest measurement of each thing. It once had all of these too, and a reader could not tell which described today's product.
They are kept here as they were recorded, with their methods, since later work is compared with them.

Links run at 100 Mbps with 30 ms round trips, TLS and fsync are on, every line gets 40 parts a second with a second opinion, and
every verdict is checked. Figures are release 2's unless they say otherwise. Ranges run from the best run to the worst, and a figure that
misses its target is **bold**. The baseline is commit `c2f9eac`, the first whole version; its runs alternated with the current ones.

| Hardware | All are virtual machines with AMD EPYC cores |
|---|---|
| Fast | 32 cores of family 26, running nothing else |
| Slow | 32 cores of family 25, running nothing else, on a host with other tenants |
| Plants | 5 replicas of 4 cores, and 4 cores for each plant's 2 agents, 125 nodes and cameras |
| Nodes | One plant: a one-core machine for each of 200 nodes, 4 cores for each agent, and 3 replicas |
| Tenfold | 5 replicas of 4 cores, and 60 machines of 8 cores with 4 plants each. Every node is a process. |

The last three were driven by hand, on commits somewhat before the others: [the journal](separate-machines.md#the-fleet) has the method and every run.

## Rollback

From the start of the `kestrel rollback` process to the last verdict with the bad version, with every node serving it first. Models have 1 MB
and images 1 kB.

### Smaller fleets

These rows are release 2's, from one machine, on which each host has a network namespace and
cores of its own, with 1,500-byte packets, CUBIC and 30 ms round trips. The links' rate is not capped. A plant's agents, nodes and cameras share its cores.

| Case | Plants, nodes and cores of each | Hardware | Runs | Time in ms | Target |
|---|---|---|---|---|---|
| Plain | 1, 200, 24 | Slow | 5 | 36 to 42 | worst 80 |
| | 6, 125, 4 | Slow | 11 | 64 to **242**, median 79; release 1: 48 to 59 (7 runs) | |
| The leader and an agent of each plant killed | 2, 20, 12 | Fast, shared | 3 | 30 to 49 | worst 120 |
| | 3, 125, 4 | Fast, shared | 4 | 93 to **221** | |
| The same, frozen | 2, 20, 12 | Fast, shared | 3 | 32 to 40 | worst 120 |
| | 3, 125, 4 | Fast, shared | 4 | 71 to 81 | |
| No majority | 2, 20, 12 | Fast, shared | 2 | 35, 40 | 250 |
| | 3, 125, 4 | Fast, shared | 2 | 78, 99 | |
| A firewall has dropped every connection, within plants and HQ too | 2, 20, 12 | Fast, shared | 2 | 3,016, 3,663 | 5,000 |
| | 3, 125, 4 | Fast, shared | 1 | 4,322 | |
| `rollback --wait` returns | 1, 200, 24 | Slow | 5 | 124 to 138 | 150 |
| | 6, 125, 4 | Slow | 1 | **252**; release 1: 597 | |

No part went unjudged during any of these rollbacks. With 125 nodes on 4 cores, up to 3.5% of the parts around the command were late, and a line went up to 275 ms without a verdict, or 417 after the firewall.
"Fast, shared" is Fast with other work beside it. [The journal](rollback-on-shared-cores.md) has every run.

- With cores to spare, the bound is the command's start, half a round trip, and one message to each node. No commit is on that path, so faults at HQ add nothing to it.
- **With 31 nodes a core, 5 runs of 11 missed the target, by up to 162 ms.** Each node needs about 4 ms of CPU to take the plan that follows the order, and a node that has
  yet to switch can wait behind the others. Release 1 kept its nodes quiet meanwhile, which is why its `--wait` is slower.
  With kills, 3 runs of 4 missed, by up to 101 ms. There every node also deals with a broken connection, on a machine that had other work.
- After a firewall has dropped the connections, the bound is the time to notice, and a node's second of rest before it calls again.
- A fallback that is only on disk takes a load more.

Release 2's rows are from `tools/machines/namespaces ./machines ./kestrel 6 4 16 --cases plain:7 --lead 7s` and the like.

### Release 1

These figures are release 1's, against its own targets, as is the table below for missed parts. The command is `kestrel lab bench rollback --plants 24 --nodes 3000`, with the flags shown.

| Case | Hardware | Runs | Time in ms | Target |
|---|---|---|---|---|
| Previous version loaded | Plants | 10 | 55 to 80, median 60 | worst 250 |
| | Fast | 10 | 113 to 204, median 130 | |
| | Slow | 8 | 171 to **380**; one of three labs failed before its first figure | |
| `--plants 12 --nodes 1500` | Slow | 9 | 75 to 120; baseline 346 to 670 | |
| The leader loses power, and an agent in every plant is killed | Plants | 5 | 273 to 300; at most 360 from the cut | median 650, worst 1,000 |
| `--fault kill`: the leader and an agent in every plant | Fast | 5 | 133 to 322, median 251 | the same |
| `--fault freeze` | Fast | 5 | 380 to 418, median 392 | the same |
| A download fills every link | Plants | 5 | 101 to 105, and one of 244 | 250 and the queue, 38 |
| `--download --dir /dev/shm` | Fast | 3 | 273, 301, **386** | 250 and the queue, 100 |
| `--plants 3 --nodes 60 --one-slot --load 300ms`, up to 7 turns a line | Fast | 3 | 2,335 to 2,410 | 3,100 |

- With a machine for each plant, the bound is the commit (about 25 ms with the process's start), half a round trip, and one small message to each node.
- On one machine the bound is the queue for a core, which 3,000 nodes and their cameras share. [The baseline](baseline.md) gives no figure at that size.
- The faults should come at most 10 ms before the command. They did in the frozen runs and in two killed ones (298 and 322 ms).
  In the other killed runs they came up to 109 ms before, and on Plants 17 to 60 ms.

## Delivery

From `kestrel rollout start` to the last node holding the verified model, over the link's wire time. Ports are 1 Gbps. The targets are 1.10 for the time,
1.25 with kills, and 1.02 for the link's payload, both directions together, over the model's size.

### Lossy links

**These were not measured on separate machines.** HQ and a plant of two agents and a node ran in two network namespaces, with folders in memory,
on a 32-core machine with a load average of 100 to 300 from other work. A program passed 1,500-byte packets between them, with the delay,
random loss both ways and a queue of 100 ms. TCP was CUBIC. Headers make 1.036 the least possible.

`tools/measure-delivery HQ_HOST PLANT_HOST kestrel aria2` makes these runs on any two hosts, with the programs in turn. aria2 has 16 connections.
A run was ended at twice the wire time, and "about" is from the bytes until then. "Adds" is to the median of five pings a second; its target is 30 ms.

| 600 MB at 100 Mbps | Target | Runs | Adds, ms | aria2 | Release 1 |
|---|---|---|---|---|---|
| 30 ms, 0.1% loss | 1.10 | 1.07, 1.08, 1.08, 1.08, **1.13**, **1.33** | 18 to 26 | 1.05, adding 50 to 53 ms | About 6 to 7 |
| 150 ms, 0.1% | 1.15 | 1.13, 1.14, 1.15 | 20 to 24 | | |
| The same, with BBR forbidden | 1.15 | 1.13, 1.13, **1.27** | 18 to 24 | 1.46 to 1.58 | About 15 to 18 |
| The same, through tinyproxy at HQ's end | 1.15 | **1.16**, **1.17**, **1.44** | 14 to 23 | 1.41 to 1.52 | About 20 to 24 |
| 150 ms, 1%, with BBR allowed | 1.30 | 1.16, 1.17, **1.36** | 10 to 20 | About 6 | About 85 to 110 |
| The same, with BBR as the host's default | 1.30 | 1.18 | 17 | 1.12, adding 98 ms | 1.52 |
| The same, with BBR forbidden | | About 2.2, 2.4 | 2 | | |

The runs of 1.27 to 1.44 came at load averages of 200 to 300: a download takes a busy machine's delays for a queue. Otherwise the bound is
the headers, and about 4 s at 150 ms for the command, the manifest and opening the connections.

| Other links, one or two runs | Over wire time | Adds, ms | aria2 |
|---|---|---|---|
| 300 MB; 100 Mbps, 30 ms, no loss | 1.09; release 1 took 1.06 and added 80 ms | 18 | 1.07, adding 90 ms |
| The same, with a queue of 5 ms | 1.55; release 1 about 3 | 5 | 1.40 |
| 300 MB; 100 Mbps, 60 ms and up to 20 of jitter, 0.1% | 1.25 | 20 | 1.14 |
| 10 MB; 2 Mbps, 60 ms, 0.1% | 1.23 | 24 | 1.05, adding 92 ms |
| 60 MB; 10 Mbps, 80 ms, 0.3% | 1.09 | **33** | 1.06, adding 92 ms |
| 200 MB; 40 Mbps, 300 ms, 0.1% | 1.28 | **31 to 34** | 1.18 to 1.20 |
| 100 MB; 20 Mbps, 600 ms, 0.1% | 1.49 | 9 | 1.35 to 1.40 |
| 1.5 GB; 300 Mbps, 60 ms, 0.05% | 1.24 to 1.32 | 20 | 1.55 to 1.67 |

What one other TCP download got of 100 Mbps at 30 ms, averaged over a run of 300 MB; one run each. Unless noted, it began 5 s into the run.

| Queue | Beside kestrel | Beside aria2 | Beside release 1 |
|---|---|---|---|
| 100 ms | 74 | 4 | 19 |
| 100 ms, and it began first | 83 | 15 | 69 |
| 50 ms | 61 | 8 | 32 |
| 20 ms | **14**; under 3 on earlier builds; 37 with a `link_cap` of 50 Mbps | 5 | 40 |

With a download filling the lab's link, a rollback took 48 ms at the median and 66 at worst, against 147 and 160 with release 1
(`lab bench rollback --plants 1 --nodes 8 --runs 5 --download`, on the same busy machine).

### Within a plant

Release 2 was timed only on that busy machine, at load averages of 100 to 200, with `kestrel lab bench delivery --nodes 40 --size 100MB --dir /dev/shm`.
In the logs of four runs with a fault, the last node had the model 50 ms after the agent, so the link's window is what the load slows.

| Flags | Over wire time | Payload | Release 1: time; payload |
|---|---|---|---|
| None | 1.08, **1.43** | 1.012 | 1.04, 1.10; 1.003 |
| `--fault kill` | 1.15, 1.16, **2.40** | **1.026** | 1.08, 1.25; 1.022 to 1.040 |
| `--fault freeze` | 1.37, 1.39, 1.97 | **1.023** | 1.22; 1.104 |
| `--shared 0.9 --shift` | 0.21 | 0.111 | 0.30; 0.110 |

The rest of this section is release 1's. **800 MB to 200 nodes**, on Nodes, with folders on disk:

| Case | Runs | Seconds | Over wire time | Payload |
|---|---|---|---|---|
| 800 MB | 2 | 65.2, 65.4 | 1.019, 1.022 | 1.013, 1.014 |
| 800 MB, with the fetching agent and a tenth of the nodes killed half-way | 1 | 65.6 | 1.024 | 1.009 |

On Slow the command is `kestrel lab bench delivery --dir /dev/shm`, so **folders are in memory**. Each row has three runs.

| Flags | Over wire time | Payload |
|---|---|---|
| `--nodes 60 --size 600MB` | 1.007 to 1.009 | 1.003 |
| `--nodes 60 --size 100MB` | 1.028 to 1.056; baseline 5.11 to 5.55 | 1.003; baseline 1.018 to 1.022 |
| `--nodes 200 --size 100MB` | 1.051, 1.056, **1.353** | 1.004 to 1.006 |
| `--nodes 200 --size 100MB --fault kill` | 1.063 to 1.085 | **1.022 to 1.025** |
| `--nodes 60 --size 100MB --shared 0.9 --shift`: nine tenths are runs of the previous model | 0.14 to 0.15 | 0.110 (target 0.15) |

- Relaying to 200 nodes takes about 17 cores, which bounds that row on one machine.
- After a kill, 102 MB come down. The extra is probably what was on its way to the dead agent.
- Widening to a plant that has prefetched takes 0.94 to 1.03 s with a load time of 0.5 s; the target is 1.5 s
  (`--nodes 60 --plants 4 --size 50MB --widen --load 500ms`).

## Parts with no verdict in 80 ms

| While | Hardware | Missed | At rest |
|---|---|---|---|
| 10 nodes download, load, swap and roll back 800 MB (`lab bench rollback --plants 1 --nodes 10 --size 800MB --link 1Gbps --lan 10Gbps --dir /dev/shm`, 3 runs; target 0) | Slow | 0 of 7,474 | 0 of 1,082 |
| 200 nodes do, 3 times | Nodes | 0 of 349,280 until the rollback, and none in it | |
| 3,000 nodes go through rollouts and rollbacks, all in one wave | Plants | 3,573 of 9.5 million, none unjudged | 0 of 518,400 |
| | Fast | 33%, and 5% unjudged | 0 of 75,797 |
| | Slow | 49% to 53%, and 8% to 12% unjudged | 0 of 151,163 |
| 1,500 nodes do | Slow | 9% to 12%, none unjudged; baseline 4% to 18% | 0 of 112,942 |

Nodes that share a machine delay each other's parts when all of them load at once. Give each its own, as a plant does.

## A node's own cost

`kestrel lab bench node` with release 1, three runs on each. The time is a whole request's, as a client on the same machine sees it.

| | Fast | Slow | Target |
|---|---|---|---|
| A 150 kB image, at the median | 0.68 to 0.88 ms | 0.64 to 0.85 ms | |
| At p99 | 1.38 to 1.76 ms | **2.08 to 2.76 ms** | 2 ms |
| Memory besides models, PSS | 9.4 to 9.6 MB | 9.4 MB | 15 MB |
| Idle, share of a core | 0.02% | 0.02% | 0.1% |

A model in a runner costs 0.1 to 0.2 ms more for each part than in release 2: the node sends a part only once the runner has read its length, so that
a reply too many is not taken for the verdict. The table does not include that. The median of `go test ./e2e -run '^$' -bench ONNXVerdict/example`
is 356 to 430 µs with this wait and 230 to 286 µs without, in three alternate runs on a busy machine.

## 240 plants and 30,000 nodes

These are figures of release 1, with real nodes. Models have 10 kB, and 5% of lines have traffic. On Fast the command is
`kestrel lab bench rollback --plants 240 --nodes 30000 --share-processes --traffic 0.05 --size 10kB --idle 15s --runs 2 --dir /dev/shm`:
HQ and the 480 agents are processes, and each plant's nodes share one. On Tenfold, four plants share a link's 100 Mbps.

| | Tenfold, 5 runs | Fast, 2 runs | Target |
|---|---|---|---|
| Rollback, to the last switch | 78 to 101 ms | 417, 599 ms | 1 s |
| Until HQ has every confirmation | 0.9 to 1.0 s | 2.6, 2.8 s | |
| A link at rest | 12 kbit/s | 8 kbit/s at most | 200 kbit/s |
| Parts missed through the runs; none at rest | 0.06% | 43%, and 18% unjudged | |

## Commands and pages

`kestrel lab bench commands --plants 240 --nodes 30000 --weeks 260 --rate 2` with release 1, on Fast with other work beside it, with five years of history and all but one plant's reports synthetic.

| Call, median ms | 30,000 nodes | 30 nodes and 4 weeks |
|---|---|---|
| Most commands and API calls | 10 to 70 | under 40 |
| `status`; `fleet apply`; `machine list` | 182; 192; 366 | under 40 |
| `history --limit 0 -o json`, the slowest read | 710 | under 40 |
| A replica's start; `hq backup`; `hq restore` | 975; 400; 1,664 | 125; 134; 221 |

In Chromium the fleet page shows in 112 ms at 3,000 nodes and 430 ms at 30,000 (medians of 7; `BenchmarkControlRoom`, on 32 cores with other work).

## Decoding a JPEG

Milliseconds from a 5-megapixel color JPEG of 0.9 MB to a tensor of floats: the median of four runs' medians, and their range.

| To | One core | The library | Four cores | The library |
|---|---|---|---|---|
| 256×256, `bilinear` | 21 (20-25) | OpenCV 27 (26-32) | 24 (20-25) | 29 (26-31) |
| The same, for two versions at once | 22 (21-28) | | 24 (20-25) | |
| 640×640, `bilinear` with `letterbox` | 26 (25-28) | OpenCV 32 (27-35) | 29 (27-31) | 29 (28-35) |
| 256×256 with the decoder `go` | 185 (152-237) | | 210 (158-237) | |

These are from `taskset -c 0 go test ./e2e -run '^$' -bench FiveMegapixelFrame`, and the same with `-c 0-3`, on an otherwise idle virtual
machine with an AMD EPYC, libjpeg-turbo 2.1.5 and OpenCV 4.6.

## Scoring references

| Default settings and waves, 1,500 imported defects a line, no labels | From the line's first load to the proof | From `rollout start` |
|---|---|---|
| 48 nodes on 12 lines; simulated models that take 20 ms; recall 0.90 against 0.98 on one line that is no canary | 6 s, after 286 images | 69 s |
| The ONNX example: `v3` against `v1`, on its only line | 2 s | 3 s |

No verdict came from either version, and none of the first lab's 153,505 parts was late. An equal model then passed on all 12 lines and waited for
labels. Each is one run of release 3, by hand, on a busy 32-core AMD EPYC.

`go test ./e2e -run '^$' -bench ScoringReferences -benchtime 1x` has a line score 1,500 new references with both versions, under 40 parts a second. Its
models are child processes that sleep. Late is over 80 ms at the station. A twin line without references shows what the busy machine alone makes late.
Each row is one run, on that machine.

| Nodes | A part takes | Parts come | Whole set | Parts | Late | Late on the twin |
|---|---|---|---|---|---|---|
| 1 | 15 ms | steadily | 105 s | 4,209 | 0 | 0 |
| 2 | 30 ms | steadily | 152 s | 6,060 | 0 | 0 |
| 5 | 20 ms | steadily | 56 s | 2,246 | 0 | 1 |
| 5 | 45 ms | steadily | 190 s | 7,602 | 2 | 3 |
| 5 | 45 ms | 10 to 40 ms apart | 228 s | 9,152 | 3 | 2 |
| 5 | 45 ms | with a stop every 5 s | 147 s | 3,621 | 2 | 1 |
| 5 | 65 ms | steadily | 149 s | 5,963 | 86 | 82 |
| 3 | 45 ms | steadily | 414 images in 240 s | 9,623 | 7 | 0 |

The last line is at the limit: a part must wait for each reference, so a stall of the machine makes it late sooner. With uneven parts it finds no time until it stops.
The serving incumbent sets the pace in every row, and has that work only for images that it has never seen.

## The manual's last figures of releases 1 to 3

These left the manual when it came to hold only the current release's figures. [Plain delivery and a node's cost were measured again](against-release-3.md), and the rest were not.

In release 2, with up to 375 nodes, a rollback without a majority took 35–99 ms (target 250). After a firewall had dropped every connection it took 3.0–4.3 s (target 5).

| Case | Release | Runs | Time | Target |
|---|---|---|---|---|
| 800 MB to 200 nodes on [separate machines](../journal/separate-machines.md#the-fleet) | 1 | 2 | 1.02, or 65 s | 1.10 |
| `lab bench delivery --nodes 40 --size 100MB --dir /dev/shm` | 2 | 2 | 1.08–**1.43** | 1.10 |
| The same with `--fault kill` | 2 | 3 | 1.15–**2.40** | 1.25 |
| The same with `--shared 0.9 --shift`: only a tenth is new | 2 | 1 | 0.21 | |
| 600 MB; 30 ms and 0.1% packet loss | 2 | 6 | 1.07–**1.33** | 1.10 |
| 150 ms and 0.1% | 2 | 6 | 1.13–**1.27** | 1.15 |
| The same through a proxy | 2 | 3 | **1.16–1.44** | 1.15 |
| 150 ms and 1%, with BBR available | 2 | 3 | 1.16–**1.36** | 1.30 |
| The same without BBR | 2 | 2 | About 2.3 | |

Release 2's rows come from a heavily loaded machine, and its lossy links were emulated. `tools/measure-delivery` repeats them on any two hosts. The link carried 1.01 copies of the model, or **1.03** with kills (target 1.02). A download added up to 26 ms to the round trip (target 30), or **34** on slower links.

| Also measured | Result | Method |
|---|---|---|
| A node's own cost, for 150 kB images | 0.6–0.9 ms; p99 1.4–**2.8** (target 2); 10 MB besides models | `lab bench node`, release 1 |
| Scoring 1,500 reference images between parts | 56–228 s, with models of 15–65 ms; far longer on a line near its capacity | `-bench ScoringReferences -benchtime 1x`, release 3 |

With five years of history and 30,000 nodes, most commands took 10–70 ms in release 1, and a restore 1.7 s (`lab bench commands --plants 240 --nodes 30000 --weeks 260 --rate 2`).
