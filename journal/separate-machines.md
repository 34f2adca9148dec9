# Separate machines, and real power loss

The lab shares one kernel, clock and disk, and killing a process loses no unsynced write. So three things were tried on separate
virtual machines: the install page, power cuts, and the fleet at full size. Those scripts were throwaway. [The last section](#a-tool-that-anyone-can-repeat) is about the one that replaced them.

All machines ran Debian 12 on AMD EPYC cores with 4 GiB a core. Their network is a tunnel that uses the machines' own processors,
with a round trip of 1 to 2 ms. Cores can differ in speed by a factor of two between machines, and speeds vary between runs.

## Installing

Packages built from `6139e1c` went on eight machines, as in `docs/install.md` and with no lab command. It worked at the first try:
`v2` was done in 64 s, `v3` was rolled back by its gate in 10 s, and `v2` was rolled back by hand with both nodes confirming within 66 ms.
Of 2,980 parts none was late or unjudged.

The machines had neither systemd as their init nor `sudo`, so the roles ran as the user `kestrel` in the way of "Without systemd".
The units were started later, under systemd 252 on one Debian 12 machine, with the ONNX example. That showed that they did not restart
a service after a panic (`d304869`). Files were copied without `scp`. The page now says what to do without `sudo`, points to the
way without systemd at the top, and explains why `hq init` prints other steps than it gives.

## Power loss

Three replicas, two agents, a line of two two-slot nodes and a line of three one-slot nodes each had a one-core machine. Another machine
sent 40 parts a second on each line, with labels, and recorded every verdict and command. Simulated models of 6 or 20 MB took 2 s to load.
The build was `6139e1c`, and `40266f8` with the fix below for the later cuts.

A cut kills the processes without closing their connections, and drops the data disk's unsynced writes. As a control, an unsynced file of
100 kB came back empty on each replica. These disks never tear a block, and any sync saves all creates and renames, so a missing sync of a
folder would not show. Cuts came up to about a second after the event named, and services were started again within 3 s unless noted.

| Power cut | Times | Seen |
|---|---|---|
| One replica, while a loop published, started and rolled back 200 kB models, 18 commands a second | 18, 5 of them the leader | All 1,524 commands succeeded |
| All of HQ, just after a publish and a rollback | 1 | Both stood, and the model was then rolled out |
| All of HQ, under that loop | 4, once with the plant | One command exited 3: see below. In one run a slip in the script made the loop change nothing |
| The plant in mid-swap, returning cut off | 1 | All nodes served the good version, and took the candidate once the link was back |
| The plant in mid-rollback, returning cut off | 2 | No node took up the withdrawn version again |
| Both agents, or the whole plant, cut off, just after 1,000 labels and a local rollback | 1 each | Labels and rollback stood |
| The plant, cut off, seconds after a new model had become good | 1 | Nodes had not synced it. They fetched it from the agents in 0.1 to 0.2 s, and served it |
| One node, seconds after it got a candidate | 1 | It fetched both its models again. It served the good one after 2.1 s, and the candidate after 4.2 s |
| The plant, cut off, at rest | 1 | Nothing but the outage |
| Both agents, left off, and the nodes 10 s later | 1 | See the traces below |

- Every change that any of the 1,798 successful commands acknowledged is in the final history.
- In 46,867 verdicts no node's epoch fell, and none of the 563 withdrawn versions was stamped at or after its rollback's epoch.
- After eight of the cuts, the disks were read before the services started. Every label acknowledged until then, 13,572 by the last, was on two.
- Lines judged again 2.9 to 3.0 s after the last service started when cut off, which is the agents' wait after a boot. With HQ in reach it was
  1.9 to 2.0 s, which is the load. No part was late, and none went unjudged outside a whole plant's outage.

### What failed: a plant's power cut emptied its trace

Nodes left syncing their records to the agents, and agents synced only at a checkpoint. We had assumed that they would not lose power
together. When they did, up to a minute of records was gone, where the manual said 3 s. The trace named the gaps, but it had **none** of the
505 and 557 parts passed by the two versions that had just been rolled back.

A sync for each block on each node would mend that, at one sync a second on every node during a rollout. Instead an agent now syncs its
records every second, and a node syncs only while no agent keeps up with it (`7ed49c4`).

| Cut, after the fix | Parts in the trace | Missing | Longest stretch missing on a node |
|---|---|---|---|
| The whole plant, in mid-rollback | 790 | 77 | 1.4 s |
| Both agents, then the nodes 10 s later | 1,148 | 57 | 0.7 s |

Every missing part lay within a named gap.

### Left as it is

- A `rollout start` was under way when all of HQ lost power. Two of its connections went silent, so it waited 13 s and exited 3, although
  HQ was back in under 2 s. The change had been made. That keeps the promise, but the client could send the request again by itself.
- After many cuts, the trace of a withdrawn version named 56 gaps. Most were from before that version was published, and 15 had no length.
  That is safe, but hides the five that mattered. Both have since been mended where the rollout reached the plant
  (`TestPowerCutsLeaveNoEmptyGapAndNoneForALaterVersion`).

## The fleet

On one machine, large fleets measure the queue for a core. So three shapes were run on machines of their own: one plant with a machine for each
node, 24 plants with a machine each, and 240 plants on 60 machines. Every run is listed, and none was repeated.

### Method

- The roles ran from ordinary configuration files, with TLS and fsync on and their folders on disk. Lines had 1 to 8 two-slot nodes.
- Cameras were the lab's `traffic` package: 40 parts a second on a line, 1 kB images, with labels. A part is late after 80 ms.
  Every verdict was checked against the model of its stamp, and every stamp against the epochs of its rollout and rollback and the node's other stamps.
- Models were simulated. They share no chunk, and a load reads all their bytes into memory and takes no further time.
- A rollout had one wave over all lines, which its gate held. Its rollback began once HQ saw every living node serve it.
- Plants had a round trip of 30 ms to HQ. The operator had a two-core machine with no added delay.
  Packets could be 60 kB and TCP used BBR, so a link's headers cost less than on Ethernet.
- Each machine probed the operator's clock over UDP at least once a second. A time is corrected by the quickest probe within 10 s of it, and
  is wrong by at most 1.1 ms. Times count from the start of the command's process.

In the 12.2 million verdicts of the three shapes, none was wrong for its stamp, no epoch fell, and no version was stamped at or after
the epoch that withdrew it. No part went unjudged.

### One plant of 200 nodes

The build was `17424ca`. Each node had a one-core machine, each agent four cores, and the cameras of the 40 lines four. Three replicas had two cores each.
Ports were capped at 1 Gbps, and the link at 100 Mbps for the whole plant. The good version had 800 MB too, and stayed loaded.

A node holds the model when it logs its download, with every chunk checked. Payload is what TCP counted on the agents' sockets to HQ.

| Model | Last node holds it | Over wire time | Last node serves it | Payload down, up | Both over size | Late until the rollback |
|---|---|---|---|---|---|---|
| 800 MB | 65.39 s | 1.022 | 69.5 s | 802.1, 8.0 MB | 1.013 | 0 of 116,960 |
| 800 MB | 65.19 s | 1.019 | 68.9 s | 802.1, 8.9 MB | 1.014 | 0 of 115,360 |
| 100 MB | 8.21 s | 1.026 | 8.4 s | 100.3, 1.2 MB | 1.015 | 0 of 20,960 |
| 100 MB | 8.21 s | 1.026 | 8.5 s | 100.3, 1.4 MB | 1.017 | 0 of 20,800 |
| 100 MB | 8.22 s | 1.028 | 8.4 s | 100.3, 1.9 MB | **1.022** | 0 of 20,960 |
| 800 MB, with kills | 65.56 s | 1.024 | 69.8 s | 802.1, 5.5 MB | 1.009 | 0 of 116,960 |

- In the last run, the fetching agent and the first node of 20 lines were killed 32.3 to 32.6 s in, and stayed dead. Sockets were read every
  100 ms, so that run's payload may lack up to 1.3 MB.
- The last node held the model at most 0.1 s after the agents. A node's core was a quarter busy at the median and 52% at most, tunnel included.
- This build did not yet compress the reports that go up. For each 800 MB, the leader's interface sent 830 to 833 MB, which
  includes headers, packets sent again and its traffic to the other replicas.

| Rollback of those six, in ms | | | | | | |
|---|---|---|---|---|---|---|
| Last bad verdict | 45 | 39 | 35 | 34 | 32 | 38 |
| Last switch in a node's log | 46 | 43 | 39 | 37 | 36 | 42 |
| `--wait` returned | 717 | 715 | 707 | 707 | 706 | not used |

`--wait` is bound by [the hush](retreat-before-the-plan.md), which is 600 ms for 200 nodes. No part was late during a rollback. Of all 645,614 parts, three
took 82 to 87 ms, five seconds after the last rollback and at about the time that the logs were collected.

### 24 plants and 3,000 nodes

The build was `8bb9134`. Five replicas had a four-core machine each. So did each plant, capped at 100 Mbps each way, with two agents, its cameras and
125 node processes (`GOMAXPROCS=1`). One more node in each plant, on a spare line, took the download that fills the link. The 648 lines had 25,920 parts a second.
Models had 1 MB, and cameras had seen the bad one from all 3,000 nodes before each run.

Times are in milliseconds. Late parts are counted among the 90,720 that were due in the 3.5 s around the command.

| Case | | Runs, in order |
|---|---|---|
| Plain | Last bad verdict | 59, 66, 59, 64, 55, **80**, 61, 56, 62, 59 |
| | Last switch in a log | 62, 69, 59, 65, 58, 82, 68, 63, 69, 65 |
| | Command done | 25, 31, 30, 23, 23, 25, 25, 28, 32, 27 |
| | Late parts | 0, 2, 0, 0, 0, 0, 0, 0, 0, 5 |
| A download fills every link | Last bad verdict | 105, 101, 102, 102, **244** |
| | Last switch in a log | 106, 105, 105, 106, 253 |
| | Command done | 23, 24, 23, 27, 26 |
| | Late parts | 0, 1, 0, 0, 0 |
| The leader loses power, and an agent in every plant is killed | Last bad verdict | 287, 274, **300**, 273, 280 |
| | Last switch in a log | 290, 274, 306, 274, 280 |
| | Command done | 263, 246, 271, 239, 250 |
| | Late parts | 0, 4, 8, 0, 3 |

**The download** had 125 MB, and the rollback came 5 s into it. Every plant received at least 99.8 Mbps in the two seconds around the command, and
probes through its queue took 38 ms at the median. In the run of 244 ms, one plant's nodes all switched between 246 and 253 ms, and the others' by 102 ms.
That fits a packet lost on the full link and sent again on TCP's timer, but the logs cannot show it.

**The power cut** was seen through a heartbeat that the leader's machine sent every 5 ms. The command started after 60 ms of silence, so the election had
that head start, and the worst run took at most 360 ms from the cut. The agents were killed 17 to 27 ms before the command, the first and the second in turn.

At rest, none of 518,400 parts was late. In all, 3,573 of 9.5 million were. Seventeen of the 20 rollouts of 1 MB made 1 to 61 parts late, and the last three 894, 1,378 and 1,069.

Those three came after both agents had been restarted, and we first suspected new TLS handshakes. Four such plants, built from `27e83ec`, gave these late parts in a rollout:

| Agents | Late of about 17,500 |
|---|---|
| As first started, with pauses of up to 34 s | 8, 0, 2, 0, 0 |
| Restarted from another shell than the nodes | 32, 34, 50 |
| Restarted from the nodes' shell | 1, 4, 0, 20 |

The effect outlasts the first rollout, so handshakes do not explain it. Linux shares the cores between sessions first, so agents from another shell weigh as much
as all 126 nodes together. That is the likely cause, and it needs agents and nodes on one machine. The last row began with a restart of all nodes,
and only those seconds left parts unjudged. The twelve rollbacks took 45 to 63 ms.

### 240 plants and 30,000 nodes

The build was `7a5824c`. Five replicas had a four-core machine each. Each of 60 eight-core machines ran four plants: 8 agents and 500 node processes
(`GOMAXPROCS=1`). **Links were not capped one by one:** a machine's four plants shared 100 Mbps. Models had 10 kB, and 5% of lines had traffic, so cameras
saw 1,518 nodes. All 30,000 logged each switch.

| Run | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Rollout: the last node serves, s | 1.40 | 1.09 | 1.16 | 0.97 | 0.89 |
| Rollback: HQ has saved it, ms | 22 | 30 | 22 | 22 | 19 |
| Last bad verdict, ms | 77 | 87 | 73 | 74 | 68 |
| Last switch in any node's log, ms | 89 | **101** | 90 | 88 | 78 |
| `--wait` returned, ms | 914 | **1,012** | 944 | 958 | 956 |
| Late in the rollout, of 154,000 | 144 | 71 | 219 | 34 | 48 |
| Late in the rollback, of 43,820 | 14 | 36 | 23 | 10 | 4 |

| The leader | Cores | In its busiest second | Resident memory |
|---|---|---|---|
| At rest, for 30 s | 0.13 | 0.36 | 174 MB |
| The 13 s of a rollout, with one `status` of all nodes | 0.35 to 0.47 | **1.13 to 1.55** | 200 to 286 MB |
| The 10 s around a rollback | 0.13 to 0.17 | 0.43 to 0.80 | 206 to 241 MB |

Through all five runs it averaged 0.29 cores. While the fleet was first set up and enrolled, its busiest second took 2.3.

At rest, a link carried 12 kbit/s in both directions together, and none of 375,620 parts was late. That is a quarter of what a machine's interface
counted, with headers and the clock's probes. During a rollout it was at most 80 kbit/s.

### The earlier round

The build was `7ed49c4`, on the same shape of 24 plants, with 689 lines. The rounds ran on different machines, so the differences are not all the code's.

| Case | Result |
|---|---|
| 8 plain rollbacks | 65 to 134 ms, median 79 |
| 5 with the leader's power cut, and no agent killed | 289 to 335 ms; at most 402 from the cut |
| Late parts | 32,178 of 6.6 million, most of them in rollouts |
| 100 MB to one line of each plant | 9.0 s, with 28 of 261,820 parts late |
| 100 MB to all 125 nodes of each machine | 28.7 s, and **138,179 of 802,040 parts unjudged** |

In the last, each machine had to send, check and write 12.7 GB on the four cores that also judged its parts. We guessed that this sharing was the cause.
The plant of 200 machines above bears that out.

## Were the stalls only shared cores?

Another run, with 160 to 190 nodes on each four-core machine, had 53 cases of a line with no verdict in time for 0.5 to 0.9 s, mostly as a wave
reached the whole plant. A wave also makes every node poll, save, download and load at once, so a lock or a queue of ours could have done the same.

One plant of 36 lines of five nodes went through five rollouts to all lines and their rollbacks, 20 s apart: two of 1 MB and three of 20 MB. It ran once with the nodes, agents and
cameras on one four-core machine, and once spread out. The build was `68e7fb4`. Packets had 1,500 bytes, lines had 40 parts a second, and no labels were sent.

| The 180 nodes ran on | Late of 152,640 | Unjudged | A line had no verdict in time for 0.5 s | Longest such gap | On the 20 MB model after 15 s |
|---|---|---|---|---|---|
| One four-core machine | 16,324 | 0 | 3 times | 560 ms | 2, 0 and 14 nodes |
| 146 one-core machines, with four cores each for the agents and the cameras | 0 | 0 | Never | 72 ms | All |

We asked for 180 machines and got 146, so 34 of them ran two nodes. On the shared machine, 58 of 431 quarter-seconds ended a gap of 250 ms or more.
In every one of them the cores were at least 95% busy, with 304 tasks ready to run on average. Before the first wave they were about half busy, with 2 to 12.
So the cores explain it. Each shape was run once, and the stalls were fewer than in the first report, whose models and build differed.

## A tool that anyone can repeat

`tools/machines` needs faults on 25 machines within milliseconds of a command on another, and must run any release.

| Choice | Why |
|---|---|
| Every host gets the same arguments, and follows a timetable | A driver that sends commands would need a remote shell or a server of our own, and its delay would be in the fault's timing |
| Hosts probe the operator's clock over UDP, and keep the quickest of the last 50 probes | Machines' clocks differ by tens of milliseconds, which is the figure itself |
| It uses only documented commands and files | The same program times release 1. It does not time the baseline, which we did not try |
| The firewall is `nft`, marking new connections and dropping the rest | A proxy that forgets covers only the link. Real filters found [a fault within the plant](forgotten-connections.md#what-we-missed-at-first) |

No separate machines could be had on the day that it was written, and [its first runs on them](the-gate-at-full-size.md) came much later. `tools/machines/namespaces` plays the hosts on one machine.
That kernel had no `netem`, so the delay is a relay between two TAP devices.
