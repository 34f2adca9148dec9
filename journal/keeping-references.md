# Keeping references

**Problem.** A line can test a version in a minute only if it has images whose truth is known. They must gather by themselves, cost no
verdict, record or model, survive a disk, and stay removed once a person removes them. And they must not be the same test every week.

All times here are from one 32-core machine with a load average of 120 to 270 from other work, so they are upper bounds.

## Two libraries, merged without a clock

Each agent has a catalog and the image files. An entry's later state replaces its earlier one, in an order that both agents compute alike:
people's edits, then removal, then the number of labels. A property test merges random states in random orders.

| Weighed | Why not |
|---|---|
| Each agent derives the set from its own labels, and they share only imports | A new disk would start empty, as labels expire after a week and nodes delete what was taken. And the two sets would differ, while nodes are scored by both agents |
| Times to order states | A correction at an agent with a slow clock would lose to the label that it corrects |
| Rotation by a rule that each agent applies alone, with no tombstones | The result depends on the order of arrival, so the agents could differ for good. A rotated entry now leaves a tombstone. Those have a bound of their own, or a day's rotation would push out the memory of people's removals |
| A second copy on a node while the other agent is away, as labels have | Hundreds of megabytes beside live inference, for a folder that its owner still has. The command exits 3 instead |

These were reasoned, not built.

**A wrong guess: that a catalog is small.** The first version (e16a378) sorted each line and searched for changes every second, under the
lock that every label takes. `BenchmarkFullPlant`, 25 full lines that each collect a part a second, gave 830 ms for one second's work.
Giving up 2% of a full line at once, running totals, and a list of recent changes brought it to 7 ms. Two attempts in between measured 140 to 210 ms,
partly because the benchmark's images were on no disk, so that the scrub kept finding damage and forcing a search. The benchmark now leaves the scrub out;
the first figure includes it.

## What is the same image

Keying by content was the first idea: copies of one picture must count once, or 50 copies of one miss prove a loss. But the simulated
model judges by a part's id, and a lab sends the same bytes for every defect. Keying by name fails the other way: data sets have a `000.png` in each class's
folder, and replacing one by the next loses images silently. So a picture or raw frame is keyed by its bytes alone, and anything else by bytes and name.

`BM` alone is no sign of a BMP: a test's `labels.csv` began with "BMW", and was imported as a picture.

## What a set is made of

A line at 40 parts a second and 0.1% defects has 3,500 a day. Keeping the newest 2,000 would make every set the incumbent's own catches from
the last 14 hours, which flatters it, and would lose every rare class. So a full line thins its largest group of one class and catching version. A week's
catches then last until they have served six rollouts.

Master images were at first to stop counting towards a pass after six rollouts. That would have ended them after six weeks, so the gate
raises its bar with the set's mean uses instead, and wear only decides what is replaced first.

A set leaves out what is collected after its rollout's start. Those parts are the live evidence too, and the candidate helped to choose them.

## Holding images on a node

The verdict's path only keeps the request's memory and puts it on a channel. One goroutine copies it and gives the memory back, and another
writes. With a single one, a hung disk would keep requests until the camera port had no memory left and refused parts.

Six nodes, 120 parts a second of 1 MB, 6% rejected, 25 s a run, alternately:

| | Nodes' CPU | Agents' CPU | p50 | p99 | Late |
|---|---|---|---|---|---|
| Collecting | 5.5 s, 5.8 s | 3.0 s, 3.2 s | 6.7, 5.5 ms | 25, 23 ms | 0 |
| `collect: false` | 3.6 s, 4.5 s | 1.2 s, 1.4 s | 6.0, 7.3 ms | 23, 30 ms | 0 |

That is about 9 ms of a node's CPU for each megabyte held and fetched, with no effect on latency that this machine could show.

The ledger does not know which node judged a part, so an agent asks all of a line's. At first both agents did so every second, and synced the catalog once for each
line, as in the runs above. With labels flowing that is up to two calls a second to every node. Now they ask every 3 s, sync once, and the second agent waits 6 s, by
when the first has usually told it. The gain was not measured.

## An empty disk

An agent that started without a catalog waited 10 s for the other, and then said that its lines had no references. The independent check wiped one agent
with the other down, and a model that the references would have stopped gave 3,290 verdicts.

| Option | Outcome |
|---|---|
| Hold candidates until the other agent has been heard since this start | Covers an old disk too, but after any power cut with one agent dead the plant takes no new version. Not built |
| Let nodes remember the size of their line's set | They would have to hear of an import before the disk is lost, and a removal looks like a loss. Not built |
| **Hold until the library has been copied once, and mark that on the disk** | The same scenario then showed no breach. An old disk goes unnoticed |

Our first version failed the test of a replaced agent, whose peer is killed 0.4 s after it starts: the agent asked for the catalog only once it had a plan.
It now asks at once. That narrows the window and does not close it, but an agent that misses it only holds candidates back.

## A full disk

Imported images are deleted too, last, before the ledger would cut a record. A record cannot be made again, and a folder can be imported twice. Only the files
go: the catalog keeps their entries, so they come back from the other agent, and `list` names what is lacking. The cost is that filling both agents' disks loses
the imports.

## Import

Files go as a multipart form in batches of 32 MiB, with eight synced writes at a time at each agent. The command does not hedge as others do, since
every batch takes longer than the hedge and would go to both agents. Until both agents had synced them, 1,500 files took 4.7 s at 200 bytes, and 7.5 s at 300 kB.
