# The leader with many rollouts and model names

The targets were `status` in 0.3 s and `rollback --wait` in 1 s at 30,000 nodes with 200 rollouts; the same with 2,000 model names and 100 rollouts,
on 2 cores and 2 GB; and 100,000 nodes on 1 core and 600 MB in the busiest second. **Most are missed.** [The manual](../docs/performance.md#hq) has today's figures.

## How we knew

`lab bench leader` had one rollout, one name and even traffic. It got `--rollouts`, whose k-th rollout has a k-th of the first one's lines, and `--names`, where a quarter of all
lines share a name and most names run on a few. Its stand-ins had also spoken like release 3, so HQ had been dropping their totals: figures from before are not comparable.
With 200 rollouts the leader then took 1.1 cores at rest, `status` 1.0 s, and `rollback --wait` 7.8 s.

Unless a row says otherwise, figures are from 7 shared cores of a machine with a load average of 50 to 300. Three replicas and all stand-ins ran on those cores.

## Each change

`BenchmarkTenfold` in `hq/tracker` has 30,000 nodes, 600,000 tracks and 100 rollouts, with no counts. Each commit's binary ran in turn, three times. Times are in ms, and each row includes those above it.

| Commit | Change | Deciding a rollback | A step after a change | A view |
|---|---|---|---|---|
| | Before | 31 to 48 | 148 to 157 | 953 to 977 |
| 32b431f1 | Indexes: rollouts by plant, holds by scope, nodes by the version that they wait for | 27 to 39 | 40 to 50 | 738 to 756 |
| 7e127576 | A change renews only the gates whose input it alters, and rollouts share the time for gates | 31 to 44 | 29 to 35 | 730 to 986 |
| a836bbe1 | A view reuses its rows | 34 to 46 | 30 to 34 | 517 to 596 |
| 08ac4bcb | Naming a few lines reads only their plants | 17 to 20 | 31 to 39 | 255 to 294 |
| 6f94607b | A line's nodes are found in order, and views leave routine renewals to the step | 15 to 22 | 26 to 34 | 234 to 278 |

A plan (4 to 7 ms) and an exchange (0.2 to 0.6 ms) did not change beyond the noise. A step with no change went from 12–16 ms to 10.

These changes show only in a lab. None was timed by itself, so the evidence is a profile or a single run.

| Commit | Change | Evidence |
|---|---|---|
| 569b1706 | The gate keeps its sums on the stack | They were 4.0 of 7.7 GB of garbage. Through the waves, 1.04 cores fell to 0.73, and `status` from 623 to 274 ms; one run each |
| 0d247371 | A view no longer sorts all agents for each plant that enrolled under this leader | 11% of the CPU and 27% of the garbage at 1,000 plants |
| 4075f206 | The first `fleet apply` works on each name's own plants | With 600,000 tracks the call had run out of time in one lab of two. The decision now takes 2.8 s, and one lab on a starved host still ran out |
| a6cde49e | The catalogue is not sorted at each publish, probe and second | A quarter of the leader's CPU while 2,000 versions were published |
| 96dc8b1e | `kestrel status` asks only for what needs attention | Not measured apart |
| 5c4512b4 | Large fleets confirm a rollback out of turn, spread over a fifth of the gap | Not measured apart. The wait for a turn was up to 2.2 s at 240 plants, and is up to 0.43 s |
| bc25df38 | A watcher rests by the cost of its own view, not the open page's | Not measured apart |
| cd9dfb37 | An agent drops its other polls once it has the plan, and each follower signs its own share first | Not measured apart. With names it failed to spare the leader, which still signed as much as a follower: probably the starved stand-ins dropped their polls too late |
| bc92fff2 | Nodes with names share a group whatever their beacons, and list only the stored versions that HQ follows | Not measured apart |

## Against release 3

With `--plants 100 --nodes 5000 --rollouts 100 --hold 2s`, three labs of each ran in turn. Both had today's stand-ins, which favours release 3: its own agents confirm nothing out of turn at that size.

| | Release 3 | f7651709 |
|---|---|---|
| Cores at rest | 0.44, 0.47, 0.31 | 0.26, 0.21, 0.22 |
| In the busiest second | 0.91, 0.92, 0.91 | 0.68, 0.58, 0.64 |
| Most memory, MB | 119, 119, 122 | 142, 135, 151 |
| `status`, ms | 148, 221, 220 | 79, 76, 110 |
| Until every plant has the rollback's plan, ms | 406, 326, 322 | 224, 204, 259 |
| `rollback --wait`, ms | 907, 947, 1,047 | 443, 495, 525 |

Memory is worse, and we did not look for the cause.

The comparison at 30,000 nodes on 32 idle cores mostly failed, through our own mistakes. We allowed 150 s a run, which four of six exceeded, and put a second lab with names beside each of today's.
The host then kept those cores waiting for 175 to 238 s a run. The one pair that ended gave `status` 1,227 against 141 ms, and `--wait` 3,396 against 1,570 ms.
But the plans took 301 against 856 ms, and the busiest second 2.05 against 2.33 cores. That may be the waiting, and the smaller fleet shows the opposite. It is not settled.

Today's code alone at that size, on the 7 cores, took 3,095, 2,306 and 1,118 ms for `--wait`. The plans took 1,669, 1,008 and 584 ms of that.
A trace showed the stand-ins taking plans at an even 700 a second, as 480 of them share three threads. Real plants do that side by side, so these times are probably too high.

## The roofline

- **`--wait` at 240 plants:** a commit, 240 plans, 0.43 s of spread and one survey come to about 0.6 s. With names a plan takes 5 ms, so 1.2 core-seconds an epoch, or 0.15 s more on two followers of four cores.
- **100,000 nodes:** 2,000 agents make 670 exchanges a second. In the profile their handlers took 0.32 cores, and HTTP/2, Raft and the scheduler about as much.
  The gate took 0.13, and the collector 0.25. So the mean is about one core, and a second with a collection of 400 MB and a page is two. No scan is left whose removal would halve that.
- **Memory there:** 350 to 400 MB are live. The nodes' reports are 65 MB of that; the rest is the state, the log, buffers of snapshots and views, and connections.

## Wrong guesses

- We expected the scans to be most of the cost. Without them the leader still took 0.8 cores at rest, and the gate and its garbage were over a third of the profile.
- We nearly lengthened the gate's pause. That delays a rollback, and the allocations were the cause. Sharing the pause has a price too: among many rollouts a gate
  is renewed less often than before, though never less often than that of one rollout with all their tallies.

## Not done

| Option | Why not |
|---|---|
| A plan only for the plants that a change concerns | Confirmations, stamps, holds and waves all compare a plant's epoch with the fleet's. It could not be changed whole in the time. It is the next thing to do for names: each epoch still makes every node save a plan |
| Agents count, and one stream replaces polls and exchanges | It is what 100,000 nodes on one core need, and as large a change |
| A step that reads only the required nodes that have changed | It still reads all of a rollout's own, and an open rollback still passes over all lines every 2 s. Both depend on time, so a cache could pass a wave on a stale report. The first is a tenth of the CPU |
| A gate that keeps the findings of unchanged lines | Up to a sixth of the CPU, in the code on which every verdict on a version depends |

The stand-ins keep no copy of HQ's log, so the cost of serving those is in no figure here. With 600,000 tracks a snapshot has 47 MB and takes 1.7 s to write.
