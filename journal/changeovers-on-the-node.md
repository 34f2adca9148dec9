# Several model names on one node

## The problem

A line had one model. Three cameras needed three pretend lines, and a change of product needed a fleet file and a rollout, which a cut-off plant cannot have.
The node had to learn several names without weakening a rule that the simulation had established for one.

Options marked *argued* were dropped on paper, and never built.

## One node, several tracks

| Option | Result |
|---|---|
| A whole `swap.Node` for each name | *Argued.* Each would save the plan, boot and poll by itself, and none would know that another's load may kill the machine |
| A track for each listed name | *Argued.* A Step costs about 35 µs a track, so a hundred would hold the verdicts' lock for 3.5 ms |
| **A track only for a name that is loaded or asked for** | Chosen. A parked name is only its history on disk, and starts as a node does after a boot, under the newest plan. So a withdrawal reaches it with no code at all |

The split was mechanical. The existing schedules and scenarios passed at their first run.

`BenchmarkStepWithNames`, on four cores of a busy machine:

| Names in use, of those listed | 1 of 3 | 1 of 100 | 8 of 9 | 8 of 100 |
|---|---|---|---|---|
| At first, one run | 54 µs | 51 µs | 459 µs | 720 µs |
| With each track's fence kept, three runs | 34–38 µs | 35–40 µs | 264–322 µs | 299–322 µs |

I had expected parked names to cost nothing from the start. But each rule looked its track up among the line's hundred. The list of parked models for the disk is still
made anew at each plan, order or change of stock, and every ten seconds.

## Whose epoch

One epoch for the node keeps the promise that epochs only rise in its plainest form. But a name that cannot leave a withdrawn version keeps its old plan, perhaps for hours, and would stop every other name's rollout.
Two names that both need the new plan in order to fall back would wait for each other (*argued*). So each track puts a plan in force and stamps it by itself. The node's saved plan never falls, nor does the epoch on one name's verdicts.
Two names differ only while one of them waits for its fallback. The journal of records gets the oldest plan in force, since a trace takes that as proof that the withdrawn versions have stopped.

## Which names are in use

| Option | Result |
|---|---|
| The plan or an agent says | A changeover must work without either |
| Each node's own parts | A standby gets none, so it would be no cover. That is the mutant "mates hear which names get parts" |
| **Mates tell each other, in the message that asks for a turn** | Chosen. A node passes on only what it has seen itself, or each hop would make a part look younger |
| Age by the clock | After a break the first camera's second opinion takes the slot of a camera that has yet to resume. That is the mutant "a break is no production" |
| **Age by production time** | Chosen. A pause counts for one second |

## A changeover with every slot in use

At first a name kept its slot for 3 s after a part, whatever asked, so such a changeover took 3 s more than its load. I had argued that a node cannot tell it from mixed production any sooner.
That was wrong. In a changeover one name's parts stop as the other's begin, and the node knows when the old name's next part was due.

| Option | Result |
|---|---|
| Load beside the full slots | *Argued.* `slots` is the machine's memory |
| A short pin for all | A camera with a part every 2 s loses its slot to one name too many. That is the mutant "a name keeps its slot until its part is overdue" |
| A pin of one cycle and a margin | With one name too many, each pause of a station costs a load. That is the mutant "names that have come together are mixed" |
| **The same, and longer by the time for which both names have had parts, up to 3 s** | Chosen |

The margin was 0.5 s at first, and the simulation took 1.01 s more than the load. Beside a name that goes on, a first load needs a turn, and a mate that is silent makes that round last 0.5 s. It is 0.4 s now.

The cost: one stray part under a parked name, in a stop of over 0.4 s, now takes the running name's slot, where the stop had to last 3 s. So a name that loses its slot has ended its run, and its next part is a changeover again.
The stray then costs one load and 0.4 s, and not 3 s as well. It also keeps the old product from being reported as refused for want of a slot.

A model that had written none of the code found that this stopped a whole line. With trays of three products in turn, 0.9 s each, two slots and loads of 2.5 s, each name came back as a new run and displaced the next before its load ended.
On processes 0 of 571 parts were judged. Now a name that is back within 3 s has only paused, and the overlap counts from when the later of the two began, so a stray part still yields at once. The same trays then got 386 of 563: every part of two products.

## Trays that are shorter than a load

That left two faults. With gaps over 3 s each tray was a changeover, so trays of 1.8 s got no verdict. And a standby, which heard of parts up to a second late, could keep reloading (11 of 200 simulated schedules).
The first is what evicting the least recently used does to a cycle: the name that goes is the next to come. No fixed pin ends it, since one part of each name every 20 s does the same.

| Option | Result |
|---|---|
| A wasted load earns its name a pin that grows with the load's cost | *Argued.* A lap can outlast any such pin, and after one stray part the pin holds up a true changeover |
| Give one slot to whichever name comes, and pin the rest | *Argued.* That slot loads for ever and judges nothing: all of a one-slot node |
| **Two names that have each wasted a load do not displace each other, while both keep coming in short trays** | Chosen. It needs no clock: the holder must have had a part since the other's tray before |
| Count a load that served only one short tray as wasted too | No gain: the same 12 of 200 schedules took over twelve loads |
| Drop the rule that a name which is back at once has only paused | Trays of 0.6 s, which look like one long tray, again left two slots with no whole tray |
| Keep that rule at 3 s | With gaps of about 3 s, 5 of 200 schedules still reloaded after 200 laps. Each bout ended before it had wasted a load, so nothing was learned. It is 1.5 s now, the gap that ends a tray |

A name that is new, prepared, or last ran for long is not held back, so a true changeover keeps its time. Mates hear of each tray at once.

One limit stands. When a refused name of the mix goes on for good, its first 1.8 s are those of any other tray. To serve it within its load and a second, the node would have to give up a slot within the first second of every tray, which is the fault itself.
So it waits for twice the tray and 0.4 s. The scenario "short trays hold up no changeover" asserts that, and the mutant "names that alternate keep their slots" shows the other side.

## Fetching parked names

An agent's stock was no news to a held poll, so a node learned of a parked name's model up to 10 s late. To answer every poll at each change of stock would cost a plant with 2,000 names 400,000 answers (*argued*).
A node now lists what it would fetch, and the agent answers that node as soon as it has one of them.

## Slots, the loader and the turn

Slots are dealt out anew at each Step by one table of claims, so no reservation can leak. A track that gets one slot behaves as a one-slot node does. That gave rollbacks by turns with no new protocol.

The loader goes to the most urgent track, and cuts another's load short. A version that has failed goes last, or its retry every 2 s would starve a rollback.

Each track keeps its own request, since one that the line refuses for ever must not block the rest. They share the round of asking and the mark: a node that has its turn for one name stays for none.
A node that is out and only waits for a download does not spread its mark, since that can last as long as a cut.

A name that no node has loaded takes a turn first, since it may kill the machine and the running product with it.

## What the first version got wrong

It passed 25 directed scenarios and 24 random schedules. Another model, testing on processes, then found these. Each now has a scenario.

| Fault | Cause | Rule now |
|---|---|---|
| A name with one slot left its version by turns, to load its second opinion | One test of the roster's slots was missed in the split. The simulation checked that turns are safe, and not that they are needed | A spare needs a free slot |
| After power cuts in its loads, a name never judged again | It counted as deadly, and waited for a mate that served it | It needs only cover for the other names, if the line has a mate. Four such loads are excused in a version that has served |
| An unannounced name that kills took every node at once | I had spared it the turn to save time, reasoning that the line was missing parts anyway. Its other cameras were not | It takes the turn |
| A preparation that had found no slot took one in each break | A stop looked like the announced changeover | A name that ran on after the preparation keeps its slot |
| A node that waited to stop loaded nothing | "Out of service" was read for the track | It is read for the node |
| A parked name started on an older release than `rollback --to` had named | The choice prefers what has worked on the node | The named release counts as working |

## The stored state

Release 3 drops the further names' histories if it rewrites the node's state. Each name then starts as on a new disk, which is safe. Raising the format would have cost every fleet its way back, names or not.
