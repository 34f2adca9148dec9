# Counting at the agents

## Problem

The gate needs counts in which each part and each label appears once. Stations fail over, so two nodes may judge one
part. Labels come up to days late and name a line, not a node. The tripwire needs a line's parts in order. A trace must
work when the node that judged the parts is dead. A 200-node plant judges about 138 million parts a day.

## Options

These were weighed on paper. Only the chosen one was built, so only it has [figures](#measured).

| Option | For | Against |
|---|---|---|
| Each node joins labels to its own records, and HQ adds the nodes' counts | No records on the LAN | A part judged by two nodes counts twice. Each label must go to all nodes of its line, and wait for those that are off. A dead node takes its records with it. |
| One agent counts, and the other takes over | One copy of the work | Needs a leader between two machines that can be split |
| **Nodes ship records to both agents, and each counts everything** | No coordination: HQ keeps the fuller of two tallies | Twice the LAN traffic and disk, at under 10 bytes a record |

## Decisions within it

- **Logs are the truth, and the rest is derived.** The index, the tallies and the positions in the logs are saved in one
  step. So a crash replays only the logs' ends, and any damage to the index has one cure. The index was in bbolt at first, until
  we [counted its writes](index-tables.md).
- **Agents do not sync records before they answer.** Each run of an agent tells each node where it stands, so what a
  power cut takes is shipped again. Labels have no such source, and are synced on two disks.
- **Gaps come from numbering, not from reports of loss.** A node that has lost records often cannot say so. Blocks are
  numbered, each boot names the one before, and a clean stop is marked. The price is a gap after every crash, even if
  nothing was lost. Epochs, not clocks, decide which versions a gap concerns.
- **The first label stands.** "Defective wins" would not depend on order, but it changes a count without adding a label,
  which would show one part to HQ. Two agents that are split and sent opposite labels for a part keep different ones.
- **Events wait, and enter a tally ten at a time.** Copying exact counts at every tenth event would let a cell show more
  labels than parts. The two agents may get parts in different orders, so their tallies at one total can differ by a
  few parts exchanged between cells; the totals are always multiples of ten. A line's last few labels are never
  released early, since that is exactly a small difference.
- **Only the tripwire needs live parts.** The loss watch adds parts up by their time of production, and is saved with the
  index. It keeps counting while there is no plan, and the plan says only whether it may act.

## What went wrong

- A shipment first counted as live if it brought a known node up to date. But a node keeps many minutes of records in
  memory, and delivers them in one such shipment after a partition. One that spans 10 s or more is now a backlog.
- An agent that has lost its disk cannot tell a node with a new disk from a new node. It now learns of its own loss from
  the other agent or from any running node, and then shows a gap for each node whose journal starts after the plant's
  oldest record. If every disk in a plant is lost at once, nothing is left to show that there was a past.
- The loss watch first lived in memory, and any backlog ended it. With daily reboots and labels hours late, it would
  seldom have held the part that a label was about.
- Labels first waited for nine more of their own window. A line with six labels in ten minutes then gave almost no
  evidence. They now wait for nine more of their line, and HQ may see one window's count move by one.

  | Slow labels, seed 777, 200 runs | Ten of a window | Ten of a line |
  |---|---|---|
  | Labelled defects to pass an equal model, median | undecided after 48 hours | 1,302 |
  | Labelled defects to stop 0.90, median | 1,404 | 225 |

- When 200 nodes refilled a wiped agent with 4 million records on two cores, labels queued behind all of them: the
  slowest batch waited out its 5 s and got 503. Now one large shipment at a time may queue. The slowest batch took 0.6 s,
  and the refill 18 s where it had taken 21.

## The cost of the first index

An earlier `BenchmarkCount` on one core of a busy machine, one run each. The index was three quarters of the profile: a search and a
read transaction for each new part, and inserts all over the tree, as `1000` sorts before `999`.

| | Serial ids | Random ids | After promotion |
|---|---|---|---|
| At first | 5.2 µs a record | 19.0 | 1.3 |
| The id's length before the id; no search beyond a line's highest key; buffers reused; a save a minute, not two | 2.8 | 10.9 | 0.7 |

Since then the index has [every part](reused-ids.md), and has [left bbolt](index-tables.md). The changes were measured together, and the machine's load varied.

## Measured

`go test -run '^$' -bench Trace -benchtime 1x ./internal/site/ledger`, one run, on a 32-core AMD EPYC machine that was busy
with other work. The counts of the table above ran with `GOMAXPROCS=1`, on 1.2 million parts of 25 lines in shipments of eight, and leave
out the network. A plant of 40 lines produces 1,600 records a second.

| What | Result |
|---|---|
| Trace of 2.4 million records in the page cache, merged from two answers of one agent, from the request over TLS to the last row of CSV (`-benchtime 3x`) | 3.4 million records/s |
| Disk for a record with a serial number, without the index | 8.6 bytes |
