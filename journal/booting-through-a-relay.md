# A plant starts through one relay

## The problem

A booted node that no agent had vouched for after a second called every other node of its plant, and cancelled and repeated that each second. A tester, who was a model, found plants of 125 nodes taking up to 40 s
to judge after a power cut, where the manual says 15. A call is a TLS handshake, and a cancelled one is lost work, so a slow plant only got slower.

The calls keep a promise: a node on an old disk does not go back if the one node with the copy of its newer plan answers within 10 s. And any two machines must find each other.

## Options

| Option | Outcome |
|---|---|
| Only stop cancelling | Still 39,800 handshakes for 200 nodes. Not built |
| Copy each node's epoch to a few named nodes, and ask only those | If those few are off, the node takes no new plan. And an old disk's roster may name others. Either weakens a promise. Not built |
| Leave it to the agents, which hear every node | They are the machines that may come back last. Not built |
| One node asks for all | Chosen |

A node sweeps the roster in cuts until some node answers, and takes the earliest as its relay. All cut alike, so they choose few. The relay asks everyone, and names those that have not answered since it first heard of the asker's boot.
An earlier answer could be from before the asker's last stamp. In its last two seconds of patience the node calls those that the relay cannot reach, so it still hears every node that it could have heard before.

## What failed

Our first relay went by time alone: the sweep moved on each half second, and at 8 s a node called everyone that the relay had not heard. It worked when the machine kept up, and otherwise brought the flood back.
Silence from a dead machine and from a starved one look alike to a timer. They do not to TCP, since the kernel takes a call however busy the process is. Now a call that has been taken holds the sweep for 4 s, is never begun anew,
and does not count as unreached.

That trusted a hung machine as much as a slow one. A tester, who was a model, paused a relay just after its first answer, and a node on an old disk stamped a withdrawn version although the copy's holder was up.
With eight hung machines, two live ones took 20 s to find each other. So at 8 s a node with no word from a relay in the last second calls all after all.

That brought the flood back for a plant that is starved for 8 s, and for one whose first line hangs. From the answers alone, a plant in which half the machines hang cannot be told from one in which all are slow.
But a starved node is late itself. So a node whose round came over 250 ms late waits for the calls that it has made, and any other gives up on a silent machine or relay after 2 s.
The promise no longer rests on the clock: no node starts on one answer before it, or its relay, has asked everyone.

Two tries failed. To call all only after a whole sweep kept two live nodes behind twenty hung ones from starting in 12 s. To heed only lateness changed nothing, probably because the starved nodes reached their
8 s with no call under way. The search now gets twelve rounds in any case.

| 100 nodes on 4 cores of a busy machine, one run each | Before | Lateness alone | Now |
|---|---|---|---|
| The first line hangs | 19.2 s, 37 processor s | 11.3 s, 10 s | Not run again |
| 50 busy loops take the cores for 10 s | 20.5 s, 33 s | 21.8 s, 31 s | 13.0 s, 7 s |

## Machines that come back last first

A model that had written none of the code started 200 nodes in five batches, from the end of the roster. They took 36.7 s and 131 processor seconds. A log of each round showed 30 to 50 relays at once.
"All cut alike, so they choose few" holds only while the same machines are up. Here the first live node changed all the time, each search called a whole cut of 25, and whichever answered first became a relay and called 199.

| Change, each on top of the last | Relays | Until all serve, on 4 cores of a busy machine |
|---|---|---|
| None | 38 to 50 | 36.7 s. In three more runs a third still waited at 21 s |
| A search calls its cut one by one, until a machine takes the call. A node that a relay has called tries that one next | 17 to 24 | 12.9 s once, and over 20 s twice |
| The search's question itself asks for a relay, and a new relay calls at once | 5 to 11 | 7.5 to 9.8 s in four runs, with 17 to 25 processor seconds |

The first change alone left about two seconds from the first find to the relay's first calls, in which the others went on choosing. We did not build an election, in which only a node that has found no earlier one may relay.
While machines keep coming back none would qualify, and at 8 s every node would call all.

Seven other orders, one run each, then took 4.4 to 5.1 s with the agents first, last or absent, and 11.0 to 12.2 s in a random order, with half the plant dead or with the first line hung.
Started line by line from the end over 16 s, the last node served 1.9 s after the last start.

## Against release 3

A lab of 40 lines of five nodes, with its link cut, on four cores of an otherwise idle AMD EPYC. After `lab kill p01`, `lab start` brings the machines back in the order given. Each figure is the seconds from the first start
until every started node has given a verdict, as the range of three runs. The two builds took turns.

| Order | Release 3 | Now |
|---|---|---|
| Agents first | 28.1 to 35.9 | 3.8 to 3.9 |
| No agents | 35.6 to 42.9 | 4.1 to 4.3 |
| Agents 3 s after the nodes | 31.9 to over 45 | 5.6 to 6.3 |
| Lines in a random order, no agents | 42.1 to 45.0 | 8.2 to 8.3 |
| One agent, and the first half of the nodes stays dead | 13.1 to 14.3 | 11.3 to 12.0 |
| The first line hangs, no agents | 33.3 to 36.5 | 12.1 to 12.4 |
| Five batches from the end, no agents | 32.9 to 40.9 | 8.2, 8.7 and **26.4** |
| Line by line from the end, no agents | 40.4 to 42.5 | 13.5 to **15.7**, which is 1.5 to 1.9 after the last start |

The run of 26.4 s used 94 processor seconds, against 21, so the flood had probably come back. To catch it with a log of each round we ran that order 36 more times, and all took 6.6 to 9.0 s. So its cause is not known.
Our guess is a relay that gets too little of the shared cores to answer within 2 s, while its idle askers are never late and so do not think themselves starved. With 4 s in place of 2 s, 36 runs took 6.3 to 9.3 s, which shows nothing either way,
and we left the rule alone. Even that run cost each node only half a processor second, which should not hold up a node with a processor of its own.

## Figures of the first two relays

One lab of 200 nodes in one plant, with its link cut, on a 32-core machine that others kept busy. All of it is killed and started again. Each figure is one run: the time until all serve, and the nodes' processor time by then.

| Order | Each calls all, on 32 cores | First relay, on 3 cores | Now, on 3 cores |
|---|---|---|---|
| Agents first | 10.9 s, 138 s | 51.6 s, 133 s | 7.3 s, 14 s |
| No agent | 17.9 s, 211 s | 43.5 s, 109 s | 6.7 s, 13 s |

The last column is from before nodes called all at 8 s. The plant had started by then in both runs.
Starting the 200 processes takes about 4.5 s of the last column.
