# The leader's work follows what changes

The targets were one core and 500 MB for 100,000 nodes, and with 2,000 model names 0.2 cores at rest and `status` in 100 ms. [The manual](../docs/performance.md#hq) has today's figures, and marks the misses.
Unless a figure here says otherwise, it comes from eight cores of a machine under a load of 60 to 250. Trust the counts and the shares more than the times.

## The 503 after a promotion

`lab bench leader --plants 1000 --nodes 100000` failed on `/metrics`, where release 4 had passed. We first suspected the gate, which took 0.45 s a look, and a change of leader. It was neither.
The profile of those ten seconds had one step, of which 96% was `HoldsOn`. A promotion asks of each line whether it has begun, and a fix had added whether it had missed a hold. That copied all holds of the release, for each of 20,000 lines,
and a wide wave leaves 3,000 lifted ones. The step kept the leader's lock for over 8 s, which is a scrape's limit, and made 1.8 GB of garbage a second. No report was taken meanwhile, so a rollback's `--wait` would have hung too.

Lifted holds now have an index by scope. The test counts bytes: four times the lines took 13 times as many.

The benchmark then passed, in two runs of two. The second took 0.67 cores at rest, 2.39 in the busiest second, and 572 to 1,183 MB. The first was before the changes to assessments, gates and the search for a plant, and took 0.72 cores at rest, 2.99 in the busiest second, and 530 to 1,278 MB. `status` took 150 ms.
`rollback --wait` took 10.7 s. In the second it took 9.8 s, of which the plans took 4.7. The first run's profiles suggest a change of leader on starved cores. [On quiet ones](#what-a-tester-found) it took 1.8 s.

A comparison in turn with release 5, on 32 quiet cores with 100 plants and 2,000 names, gave no ratio. We had allowed each run 85 s, which cut off all three of release 5 and two of this release. The one that ended took 0.48 cores at rest, 2.05 in the busiest second and 533 MB, with `status` in 86 ms and `rollback --wait` in 0.43 s.

## Where the rest went

At rest, 100,000 nodes took 1.17 cores: reports 31%, of which decoding was 12%, pages and metrics 23%, HTTP/2's own goroutines 16%, and the collector 12%. In the waves the gate added 18%.

| Change | Gain by itself |
|---|---|
| A report that HQ has is renewed by its mark | 40 nodes at rest: 1,504 bytes for 3,507, and 40% of the time to read. Dating a node is one lookup and two stores |
| Nodes that say the same share one report | The table of 100,000 nodes has 17 MB, and had 72 |
| Status, pages and metrics keep the sums of calm lines | 30,000 nodes: 22 ms and 5.8 MB, where every row takes 81 ms and 14 MB. The page then reads a fifth as many rows |
| A large rollout's assessment stands for up to 2 s, and is made anew before any decision | A step with 30,000 required nodes: 7 ms for 38, at a lower load too |
| Gates look a quarter as often, unless a new miss has come | By arithmetic, a large gate's share of a core falls from a third to a tenth |
| A plant is looked for where it was last found | A line among 1,000 plants: 0.4 µs for 7.3. That search had been a second of each rollback's decision, ahead of its stop order |
| One trunk to each replica, in place of HTTP/2 | A small call takes 49 µs for 96 at both ends together, and 57 allocations for 98. An agent has two goroutines at a replica, and had three |
| Smaller windows for zstd, and gzip's readers given back early | About 40 MB and 9 MB, by the heap's profile before |
| A new missed defect waits for no tick | See [below](#evidence-that-hq-pools) |

## Dates, and not sums

The design had agents send sums, the oldest required report and the exceptions. We weighed three forms on paper, and built the last.

| Form | Why, or why not |
|---|---|
| Sums, and one date for a plant | A live node's report is up to 16 s old, and counts as silent at 20. One dead node would age its whole plant until the agent called it an exception. The rules for required nodes, rollbacks and clones would move into the agent, and be written twice while release 5's agents report |
| One date for a line | Its oldest date moves whenever any of its nodes polls, so there are as many updates |
| **Changes by kind, and then each node's own date** | HQ knows exactly what it knew before. Silence blocks a wave, and `rollback --wait` counts, by the same code |

A mark is a hash of all that a report says, with the node's name, boot and number. So a renewal can only date the very report that HQ has, in whatever order the two agents' messages come. HQ answers with the marks that it lacks, and those reports come again whole.
Remembering what each agent last said would need no hash, but a late exchange could then put an old report under new dates. The simulation has three mutants of these rules, and each passes a wave on a silent or changed node.

The sums are therefore the leader's. A line is calm if its nodes are current and serve, and status has no words for it. Its sum holds until a node says something new or grows old, or the plant's plan changes. The tracker's scripts compare that with a full status at every step.
Since the leader still has every node, a list costs no call to a plant, and a cut-off plant shows what it last said.

## The trunk

Plans, exchanges and copies of the log share one upgraded connection to each replica. Each call is a frame, and goes through the same handlers and checks as a request. So no message changed, the lab's tap still reads all, and a replica of release 5 is called as before.
The stream within a plant would not do: it carries one question at a time, and pings nothing. A stream of unasked messages would save the frame that renews a poll, and need every rule of both ends anew.

At first, calls waited for the answer to the upgrade: one round trip more than HTTP/2. On a 4 s link through a proxy, an agent's first exchange took 16 s of its 13, and a rollback on a new connection was as late. A longer limit for the dial did not help.
Now calls follow the request at once, and are made again one by one if the replica refuses. To use HTTP/2 until the trunk is open was not tried: it would double the handshakes when all agents come back.

## Pacing

An agent's least gap grew with the fleet, to 3 s, even if its plant was the only one to change. It now grows with the number of agents that have reported a change in the last 3 s. The confirmation of a rollback waits for nothing.
We had meant to drop all pacing. But 2,000 agents at 50 ms are 40,000 exchanges a second. Counts without a new miss also still wait in proportion to the fleet, since every busy line's change all the time.

## Evidence that HQ pools

A label waited for the ledger's tick, the next exchange, the counts' period and the watch's pause. Now labels have the totals worked out at once, a total with a new miss makes an exchange due, and the leader judges it at once.
In virtual time, with two plants 30 ms away, the last bad verdict came 29 to 32 ms after the labels were confirmed, and had come after 0.55, 1.7 and 4.0 s. That counts waits, and no work or disk.

Totals still differ by ten labels or more. Only the time at which one leaves is sharper. A loss in false rejects or late verdicts keeps the usual pace.

An existing test then failed: a cut-off plant's counts were in an exchange that began before its own gate had looked, so HQ proved the loss first, and the report named the wrong author. The plant's gate now looks before its totals leave.

## What stays

The gate works every line out anew at each look, on one core and under the lock. With 20,000 lines that is most of a second, so the busiest second cannot come near one core. Its tallies of each line and wave take 112 MB.
Next would be a gate that keeps each line's odds, and a lease that is kept for each plant, which is 12% at rest with 2,000 names.

## What a tester found

A second model found two faults in the trunk by reading it. Both were new since release 5, and each is mended, with a test that failed first.

- **A report that took over 3.5 s to upload never arrived.** The agent's pings waited behind it, so the agent heard nothing, dropped the trunk and began again. HTTP/2's window updates had hidden that need. The replica now answers each piece of a large call with a ping.
- **No trunk opened through a proxy beyond a link of over 3.25 s.** Four round trips shared a limit that was meant for three.

It timed both releases in turn on 32 quiet cores, with `--hold 4s`. Time allowed two runs of release 5 and one of this release for each fleet, so small differences mean nothing. With 240 plants, 30,000 nodes, 2,000 names and 100 rollouts:

| | Release 5 | Now | Target |
|---|---|---|---|
| Cores at rest | 1.04–1.05 | 0.97 | 0.2 |
| In the busiest second | 3.16–3.29 | 3.11 | 0.7 |
| Most memory, MB | 1,117–1,194 | 1,268 | 400 |
| `status`, ms | 338–350 | 158 | 100 |
| `rollback --wait`, s | 1.9–2.5 | 1.2 | 0.6 |
| The waves, s | 60–64 | 25 | |

**Every target is missed, and the leader's cores and memory are no better than release 5's.** The gain is in the waits.
With 100,000 nodes this release ended in 153 s, and `rollback --wait` took 1.8 s, so the 10 s above were most likely starved cores. Release 5 was still in its waves when we stopped it at 190 s, both times.

These held, on real processes:

- 107 rollbacks, with frozen and dead replicas, restarts of HQ and agents together, and a proxy that forgot, reset, stalled or refused connections. 61 ran in a fleet with agents and nodes of release 5. No bad verdict came after `--wait` had succeeded, and a frozen node made it time out. A dead or frozen replica did not delay the last bad verdict.
- A frozen node showed in status after 20 s, and its wave did not pass.
- The brief status, which uses the sums, never differed from a steady full one in 3,700 comparisons under faults.
- Of 700 totals on a tapped link, none was one to nine labels larger than another. Some had equal sizes and other counts, in a run that put agents back from images. We did not check which labels those shared.

A restart of all of HQ forgets the committed serial numbers, even of agents that fell silent long before. That is meant, but the manual did not say so.
On a link of 3.8 s, one run each, `rollback --wait` took 7.6 s where release 5 took 3.9, and 19 s for 13 after a healed cut. With a dead or frozen leader they were level. We did not trace the difference.
