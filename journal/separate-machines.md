# Separate machines, and real power loss

The lab shares one kernel, clock and disk, and killing a process loses no unsynced write. So three things were tried on separate
virtual machines: the install page, power cuts, and the fleet at full size. The scripts were throwaway and are not in the repository.

All machines ran Debian 12 on AMD EPYC cores with 4 GiB a core. Their network is a tunnel that uses the machines' own processors,
with a round trip of 1 to 2 ms. Cores can differ in speed by a factor of two between machines, and speeds vary between runs.

## Installing

Packages built from `6139e1c` went on eight machines, as in `docs/install.md` and with no lab command. It worked at the first try:
`v2` was done in 64 s, `v3` was rolled back by its gate in 10 s, and `v2` was rolled back by hand with both nodes confirming within 66 ms.
Of 2,980 parts none was late or unjudged.

The machines had neither systemd as their init nor `sudo`, so the roles ran as the user `kestrel` in the way of "Without systemd".
**The units have still never been started.** Files were copied without `scp`. The page now says what to do without `sudo`, points to the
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

The build was `7ed49c4`. Five replicas had a four-core machine each. So did each of 24 plants, with two agents, 125 node processes
(`GOMAXPROCS=1`) and its cameras. There were 689 lines of 1 to 8 two-slot nodes at 40 parts a second, 27,560 in all, with labels. Each plant's
machine was capped at 100 Mbps each way, with a round trip of 30 ms to HQ (measured: 30.2 ms). The operator had a two-core machine with no added delay.

**Clocks.** All times are boot clocks. Before and after each run, the operator's machine sent each plant 40 UDP probes and took the offset from
the quickest. Its round trip was at most 2.2 ms, so an offset is wrong by at most 1.1 ms. Successive offsets differed by at most 0.6 ms.

### Rollbacks

Each run began with all 3,000 nodes serving a 1 MB candidate, and cameras had seen it from every one. Times are in milliseconds from the start of
the `kestrel rollback` process. Late parts took over 80 ms, and are counted among the 96,460 that were due in the 3.5 s around the command.

| Run | Command done | Last bad verdict | Last switch in a node's log | Late parts |
|---|---|---|---|---|
| Plain 1 | 28 | 85 | 83 | 151 |
| Plain 2 | 27 | 72 | 71 | 134 |
| Plain 3 | 23 | **134** | 125 | 297 |
| Plain 4 | 28 | 65 | 68 | 41 |
| Plain 5 | 28 | 72 | 73 | 75 |
| Plain 6 | 30 | 81 | 81 | 93 |
| Plain 7 | 29 | 76 | 73 | 97 |
| Plain 8 | 32 | 88 | 90 | 122 |
| Leader's power cut 1 | 279 | 332 | 331 | 131 |
| Leader's power cut 2 | 272 | **335** | 335 | 121 |
| Leader's power cut 3 | 272 | 315 | 318 | 197 |
| Leader's power cut 4 | 279 | 320 | 322 | 82 |
| Leader's power cut 5 | 249 | 289 | 289 | 80 |

The medians are 79 and 320 ms. In the second group, the command started when a probe of the leader's port had been silent for 60 ms,
65 to 67 ms after the last probe that was answered. So the election had that head start, and the worst run took at most 402 ms from the cut.

No part went unjudged in these runs, no epoch fell, and no version was stamped with its rollback's epoch. At rest, none of 206,700 parts was late.
Each rollout before a rollback, in which 125 nodes on four cores load at once, made 1,000 to 2,100 parts late, and the first one 11,446.
In all, 32,178 of 6.6 million parts were late.

### Delivering 100 MB

The wire time is 8.0 s. Times run from the start of `kestrel rollout start` until the last node logged its download. Each was run once, under full traffic.

| To | Last agent | Last node | Parts meanwhile | Late | Unjudged |
|---|---|---|---|---|---|
| All 3,000 nodes; 103 load it and the rest prefetch | 19.8 s | 28.7 s; 21.3 s in the best plant | 802,040 | 472,428 | **138,179** |
| One line in each plant, 103 nodes | 9.0 s | 9.0 s; 8.3 s in 17 plants | 261,820 | 28 | 0 |

The first row is a failure: a sixth of the parts got no verdict. Each machine had to send, check and write 12.7 GB on the four cores that also
judged its parts, and its memory was over 90% full. The second row, with the same links and 1 to 8 copies a machine, suggests that this sharing
was the cause. It does not prove it: delivery to 125 nodes that each have a machine is unmeasured.
