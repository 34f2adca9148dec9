# Counting at the agents

## Problem

The gate needs counts in which each part and each label appears once. Stations fail over, so two nodes may judge one
part. Labels come up to days late and name a line, not a node. The tripwire needs a line's parts in order. A trace must
work when the node that judged the parts is dead. A 200-node plant judges about 138 million parts a day.

## Options

These were weighed on paper. Only the chosen one was built, so only it has figures (in docs/parts.md).

| Option | For | Against |
|---|---|---|
| Each node joins labels to its own records, and HQ adds the nodes' counts | No records on the LAN | A part judged by two nodes counts twice. Each label must go to all nodes of its line, and wait for those that are off. A dead node takes its records with it. |
| One agent counts, and the other takes over | One copy of the work | Needs a leader between two machines that can be split |
| **Nodes ship records to both agents, and each counts everything** | No coordination: HQ keeps the fuller of two tallies | Twice the LAN traffic and disk, at under 10 bytes a record |

## Decisions within it

- **Logs are the truth, and the rest is derived.** The index, the tallies and the positions in the logs are saved in one
  bbolt transaction. So a crash replays only the logs' ends, and any damage to the index has one cure. An index of our
  own sorted files would write less for random ids, but needs merging and filters; bbolt counted random ids about 40
  times faster than a plant makes them, over 3 million parts. It has not been measured with an index larger than memory.
- **Agents do not sync records before they answer.** Each run of an agent tells each node where it stands, so what a
  power cut takes is shipped again. Labels have no such source, and are synced on two disks.
- **Gaps come from numbering, not from reports of loss.** A node that has lost records often cannot say so. Blocks are
  numbered, each boot names the one before, and a clean stop is marked. The price is a gap after every crash, even if
  nothing was lost. Epochs, not clocks, decide which versions a gap concerns.
- **The first label stands.** "Defective wins" would not depend on order, but it changes a count without adding a label,
  which would show one part to HQ. Two agents that are split and sent opposite labels for a part keep different ones.
- **Events wait, and enter a tally ten at a time.** Copying exact counts at every tenth event would let a cell show more
  labels than parts. The two agents may get parts in different orders, so their tallies at one total can differ by a
  few parts exchanged between cells; the totals are always multiples of ten. The last few labels of a window are never
  released early, since that is exactly a small difference. Window numbers wrap, so a long wave picks them up.
- **Watches see only live parts.** A backlog arrives node by node, so it ends the watch and a new one starts. That can
  delay an alarm, and late labels for the parts before the break no longer reach the watch. The rollback tests on the
  tallies see everything.

## What went wrong

- A shipment first counted as live if it brought a known node up to date. But a node keeps many minutes of records in
  memory, and delivers them in one such shipment after a partition. One that spans 10 s or more is now a backlog.
- An agent that has lost its disk cannot tell a node with a new disk from a new node. It now learns of its own loss from
  the other agent or from any running node, and then shows a gap for each node whose journal starts after the plant's
  oldest record. If every disk in a plant is lost at once, nothing is left to show that there was a past.
