# What a rollout and a rollback cost a plant

## The problem

No lab of 1,500 nodes ended on 32 cores, one plant of 1,000 did not start, and 750 nodes took over 100 ms to roll back. We aimed at 55 ms, and at 10 ms of
a node's CPU for a rollout and 2 for a rollback. **The large labs now end, that of 1,500 only with its folders in memory. The other three targets are missed.**

We ran `perf` over all of a lab's processes, and logged every call, poll and save of one node. The profile was flat. The log showed the waste at once.
The benchmark now prints each stage's CPU, less what its parts take at rest. "Quiet" below is 32 cores (AMD EPYC, family 25) that ran nothing else, and "busy" is 9 cores shared with other work.

## A rollout

| What we saw | The change | Its own gain |
|---|---|---|
| A node believes that references are left until its next poll is answered. Twice a second it asked every mate whether it was free, once for each agent, and got no task | It offers first, and asks its mates only when it has a task. If none is free, it offers again as alone | 10 calls became 2 for each such try, on a line of five |
| Until one node of a line had loaded the version, each asked all the others every 40 ms | Nodes begin 40 ms apart, and then ask only the one that tries. Such a round gives no turn, so the rule for turns is as it was | 2,121 calls became 277, for 8 nodes and a load of 2 s |
| A download's first progress changed the statement | The statement names the download when it is ordered | One round of polls of seven |

Together, with 125 nodes on the busy cores, a node's CPU for three rollouts fell from 64, 51 and 48 ms to 36, 27 and 27. The first has the handshakes with mates.
The second change hardly worked in that build. It compared the time of a mate's answer with that of the question, and the rules date both alike. Only the test that counts calls showed it, with 1,855.

**The bound.** Of the 30 ms or so that remain, 13 are the 1 MB model: five files and folders, TLS, fresh pages twice, and three hashes, of which two guard the load. Six rounds of polls take 3, five synced saves 2.5, mates 3,
and Go's scheduler and collector the rest. Each save guards against a crash: the plan, the strike before a load, its removal, the switch, and the first verdict. So 10 ms cannot be had with that model on this hardware. About 20 could.

### Spreading it

With 125 nodes on 4 cores, a wave still filled them for over a second. Lines now begin a small model's download 30 ms a node apart. We did not run that change alone in alternation.
Against the last labs before it, which also lacked the rests and the folders' spacing below, 750 nodes had 5 to 23 late parts in place of 59 to 203, and a node's rollout took 19 to 28 ms in place of 26 to 55.
It costs a wave up to 10 s, and the agents' 9 to 15 ms a node became 17 to 23, probably because they report to HQ at the fast pace for longer.
**It does nothing for a model above 16 MiB,** where a wait would add to the delivery. So it flatters the benchmark's 1 MB model beside a real one.

## An agent

| Was | Is |
|---|---|
| Each stamp and each confirmation copied a map of all nodes | The snapshot that is saved copies it |
| Each saved epoch counted the roster again | Nodes are counted by epoch as they report |
| Each newcomer woke every poll, and each node then got all addresses | Polls wake once a second, or less often in a large plant, and get the addresses that they lack |
| Each node that saved a plant's own rollback woke every poll | Only until two disks have it |
| A batch of labels went through all nodes for each line, and a look at one node copied them all | One pass, and one look-up |

`BenchmarkAnEpoch`, which has the first two, took 8.6, 100 and 1,184 ms for 125, 500 and 2,000 nodes, and now takes 0.45, 1.9 and 9.2. While 100 nodes booted, one poll was looked at 103 times, and now at most 12.
Each node still gets the whole plan and keeps every address. So a machine's work grows with its plant, and the plan's bytes on the LAN with the square.

## Overload that fed itself

Each of these turned slow answers into more work.

- **A new plant called itself to death.** Of 1,000 nodes on the busy cores, not all served after two minutes, and their CPU went into handshakes with each other. A node with an empty disk is no relay,
  so when the agents were slow, each ended by calling all. Such a node now calls one at a time, for 0.1 s for each node of the plant, as long as it meets only its like. In virtual time, 200 made 39,800 connections in 20 s, and now under 4,000.
  They still would if the agents stayed silent for longer. Our first rule (`5608f74a`) made every empty node wait so long, which held up a lone spare beside a dead agent.
- **Mates that were slow were asked again at once,** and a call that timed out closed its connection. Such a call now runs on for 3 s. That was not enough: 2,000 nodes in shared processes still spent 40 s of a rollout in handshakes.
  A node that only waits for a new version, or for references, now rests five times as long as its calls took. Handshakes fell from 101 s of CPU to 27, and unjudged parts from 20,333 to 538, in one lab each.
  That build also stopped going through every line for each rejected part (29 s before) and sorting all addresses in each save (27 s, then 11).
- **A starved node took each gap for a freeze, and dropped its polls.** It must still ask before its next verdict, since a rollback may be unread. But it now keeps a poll that is under way, obeys the answer, and asks again if that was from before the last gap.
  We did not try to tell starvation from a freeze: a node can suffer both.

## The rollback

A node answered a suspension with two polls at once, while the agents were still passing it on. Now it waits 40 ms, in which the plan could hardly come anyway. This is release 1's quiet time in a small form,
which we had [turned down](rollback-on-shared-cores.md#getting-every-switch-ahead-of-every-save). A second order, or a plan over a shorter link, can wait that long.
A node's first order also took 236 µs to decode, and later ones 5, so it now decodes a made-up one at its start.

| 750 nodes in 6 plants, quiet | Last bad verdict, ms; three labs in turn |
|---|---|
| Neither | 141 262 381; 93 81 84; 217 177 82. The host withheld 36 s of CPU from the first |
| The wait | 85 83 74; 126 75 78; 92 78 83 |
| With the decoder and [raw calls](raw-socket-calls.md) too | 86 71 76; 99 95 99; 75 75 67 |

**The bound** is the 35 to 40 ms of a small lab, and then the queue for a core. A node that wakes with cold caches needs about 0.6 ms, as for a part. 23 share a core, and their parts keep it a third busy. That makes about 60 ms.

## 1,500 nodes, and a wrong guess

We took the collapse for a starved camera process, which plays 300 lines and gets a node's share. We tried to favour it, in one lab each, with full traffic throughout.

| The nodes | Unjudged of 1,500 nodes' parts | Rollbacks with 750, ms |
|---|---|---|
| As they are, on an earlier build | 93,999 | 67 to 99, above |
| `nice -n 10` | 33,116 | 82 to 141 |
| `chrt -b 0 nice -n 19` | 59,707 | 99 to 176 |
| `chrt -i 0` | A line stalled | 266 to 483 |
| Kept off 10 of the cores | 119, and 43,286 late | |
| As they are, with `--dir /dev/shm` | None, and 188 late | |

It was the one file system under all of them, and we have found only a part of the reason. That ext4 has no journal, and then passes over each lately freed inode of a group before it makes a file. The lab now has it keep machines' folders apart.
With 400 nodes on the busy cores, `openat` fell from 935 samples to 249. No real machine shares its disk, so this is a gain of the lab alone.
**It was not enough,** as the results show. We suspect the 7,500 synced saves of a rollout, and have not profiled that machine.

## Results

`kestrel lab bench rollback --runs 3` on the quiet machine, with `0b16be5d`, or the same changes before a rebase. A semicolon separates labs.

| Fleet | Last bad verdict, ms | Late or unjudged | Unjudged |
|---|---|---|---|
| 750 nodes in 6 plants | 78 78 166; 85 72 68; 75 74 74 | 16; 23; 5 | None |
| Release 3, in turn with those | 98 75 94; 109 133 314; 189 85 113 | 879; 1,020; 480 | None |
| 1,000 in one plant | 283 142 93 | None | None |
| 1,500 in 12 plants, in memory | 448 470 288; 409 391 411; 398 342 322 | 510; 2,618; 134 | None |
| The same on disk | 1,202 614 871; 550, then a line stalled; 656 680 1,436 | 210,329; unknown; 132,349 | 62,401; unknown; 5,726 |

In the first two rounds on disk, the host withheld 30 to 121 s of CPU from each build. Labs of this size used to get a tenth of their parts during rollouts, and these got all.
