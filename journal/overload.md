# A line that recovers from overload

## The problem

A line of two, 86% busy with a model of 43 ms, never recovered from ten seconds at twice the rate: from 20 to 70 s after it, 1,614 of 2,000 parts were late and 386 unjudged.
One node that was dead for ten seconds did the same, and status said that all was well. A model found it under stress. No lab had, since simulated models judged any number of parts at once.

Three things kept it down. The client hedged one part in five when all were late, and 86% plus a fifth is over capacity. It sent parts that had timed out to the next node, and back.
And a node judged in order of arrival, so once it was a second behind, all of its work was late.

## Options

The aim was 90% of the capacity in time, also for a station that only asks each mate once. Yet a late verdict beats none: a tray of parts, a slow frame or a pause must lose nothing.
Only the last option was built. The others fell to arithmetic.

| Option | Why not |
|---|---|
| Mend only the client | It recovers, but during the overload nothing is in time, and other clients stay as they are |
| A busy node refuses whatever would be late | A tray of 20 on an idle line would get one verdict from each node |
| Judge the newest first, and refuse what has waited 1 s | The refused part reaches a mate a second old, looks fresh there, and takes a turn. At twice the capacity a third of the turns go to those |
| Overload is a part that starves | The Go client has 8 connections to a node, so the rest wait at the station. The node sees a steady queue of 344 ms in which no part starves and none is in time |
| Overload is a high rate of arrivals | The parts that a pause has held up look the same, as does a tray |
| **Both no rest for 1 s of work, and a rate of 95% in the last 0.75 s** | Chosen. The window is the shorter, so a tray has left it by the time that it could count |

Until the node knows that it is overloaded, parts that can be in time go first. That covers the first second, and keeps one slow frame from making the next 57 parts late.

| In virtual time, over 20 s at 1 to 2 times the capacity of 1 to 3 nodes | Least share of the capacity in time |
|---|---|
| A station that asks each mate once | 0.99 |
| The Go client | 0.96. It loses the first second, in which late parts hold its connections |

On processes, with a real runner on a busy machine, the line of the first paragraph judged 200 and then 228 parts in time in the two halves of its burst, of a possible 232 each. None was late after it.
A station in Python that asks each mate once got these shares of the capacity in time, in two runs of 10 s each on a machine with a load average of 80 to 150:
0.98 and 0.96 at the capacity, 0.93 and 0.93 at 1.1 times it, 0.97 and 0.95 at 1.5, and 0.89 and 0.91 at 2. At twice the capacity 30 to 38 verdicts were late. The node filled
its queue to within 5 ms of the deadline, and such a station needs more for itself.

## A shorter queue under overload

| A part may wait for | Least share in virtual time | With a station that needs 8 ms, at about twice the capacity | The station in Python at twice the capacity, and its late verdicts |
|---|---|---|---|
| All of its spare time | 0.96 | 0.60 | 0.95 and 0.94; 10 and 19 |
| 60% of it | 0.87 | Not run | 0.92 and 0.97; 19 and 3 |
| **60%, but at least the time between two parts** | 0.96 | Over 0.95 | 0.98 and 0.98; 2 and 1 |

The second rule idles the model at 1.1 to 1.3 times the capacity: it refuses a part, and the next comes after the model is free. So at such loads there is no time to give away, and the chosen rule changes nothing.
The runs on processes lasted 10 s each, on four cores that other tests used too. Where those held the cores up, a phase fell as low as 0.58.

## The first second, with the Go client

With nothing else on its cores, the station in Python got 0.94 to 0.98 at each load from 1 to 2, so the 0.58 was noise. The Go client's loss was not. A tester, a model, saw it in each overload's first second,
in which the node holds the late parts and they hold all of its connections. On three nodes, hedges that could no longer be in time took turns too.

| On processes, over 10 s at twice the capacity | Two nodes | Three nodes |
|---|---|---|
| As it was, beside each of the next three | 0.86 to 0.91 | 0.82 to 0.89 |
| 48 connections a line. A line of release 3 then never recovers, in virtual time | 0.92 to 0.95 | 0.90 to 0.91 |
| 24 more for a node, within a deadline of a timely verdict | 0.93 to 0.95 | 0.83 to 0.88 |
| **The same within 1 s, while the node judges, and no early hedge that would be late** | 0.92 and 0.93 | 0.86 and 0.89 |

The last ran on the busiest cores, where the old client got 0.86 and 0.88, and 0.82 and 0.83. So three nodes have not been seen to reach 90% in so short an overload. Over 30 s even the old client got 0.93.
In virtual time the first 3 s give 0.88 to 0.98, where two nodes had 0.75. A node or station that stalls gets no spare connection, so the limit still bounds a storm. That was not measured again with 3,000 nodes.

## The client, by itself

Nodes of release 3 refuse nothing early, so the client must not keep them down either. It no longer hedges an overdue part whose node goes on judging, resends a timed-out one from such a node only within the budget for hedges,
and lets a part wait at most half of its time for a connection. The first draft still hedged after half of `Timeout`, for a connection that a firewall had lost, and 0 of 400 parts were in time 20 s later.
That hedge now needs the node's other verdicts to be in time. Each node has one probe out at most, and none if it has just been heard: 400 parts took 891 probes before that last rule.

The vote on which line a station belongs to went (141 lines). It could not tell the station's own node from a stranger that was up first.

## The gate

A refusal is recorded against each version that was late on the part. Against the candidate alone, a line's overload would end the rollout of an equal model. Second opinions pause
under load, so a refused part without one takes the incumbent's lateness from the last that had one.

A verdict used to wait for a second opinion that never came in time, because one that was refused at once counted as in time.

## In chaos

`lab chaos` has models that take no time, or its check that every line keeps judging would depend on the machine's load. Its overload is therefore a flood of frames of another kind, which take 40 ms.
As one more card in the deck of faults it would have changed every seed's storms, so each storm gets one from dice of its own. It claims no process, and so displaces no other fault.

## Three nodes, and the client's own caution

Counting each second showed that nearly all of the loss lay in the first, where a station that just asks each mate once lost next to nothing. So the cause was in the client, and not in the node's
slowness to call itself overloaded, as we had guessed. We took its rules out one at a time, in virtual time, on three nodes at 1.15 to 2 times their capacity.

| The client | Share of the capacity in time, in the first 2 s |
|---|---|
| As it was | 0.80 to 0.86 |
| Never passes over a node for a late verdict | 0.77 to 0.86 |
| Never passes over a node for which a part has lost patience | 0.95 to 1.00 |

A node holds a late part back and judges the next ones. The client took that for silence, and gave two nodes the parts of three. It now passes over only a node that has judged nothing meanwhile.
On processes, over 10 s at 1.1, 1.2, 1.5 and 2 times the capacity, in three alternate rounds, the share went from 0.919–0.939 to 0.942–0.972. The machine was quieter than for the 0.86 above.
An earlier run of the old client that day gave 0.899.

## A model that suddenly slows down

The queue reckoned its backlog in the usual time, which one turn may move only a little. From 1 ms to 400 ms that took some twenty turns, or 8 s, in which the node let in far more than a second of work.
Those parts held the station's connections until it gave up, so the node also saw too few arrivals to know that it was overloaded. The test of a baseline that slows down under a hold failed about one run in seven for that.

| Rule | Failed runs at 10 and 20 parts a second |
|---|---|
| After two slow turns, refuse what has waited for a second of work. The parts still held the connections | 2 and 10 of 12 |
| **Once slow turns in a row make up over a second, reckon the backlog at the fastest of them, also for the parts that wait already** | 0 and 0 of 24 |

The usual time still decides whether a version is too slow. The cost: behind two or more slow frames in a row that take over a second together, waiting parts are refused, where they were late.
