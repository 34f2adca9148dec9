# A thawed node without agents judged with a withdrawn version

A model found it by testing on processes: a node was frozen through a plant's rollback, and woke while both agents were dead. It judged unmarked until an agent returned, although its mate had the order.

**Cause.** Nodes handed each other plans and orders only at a boot. The report named a parked version, but a serving one was no different. Nor was the freeze needed: agents that die in mid-delivery, or a cut between one node and both agents, do the same.

| Option | Result |
|---|---|
| Orders in the message that asks for a turn | *Argued.* A line with one name sends none at rest, and HQ's rollbacks are plans, not orders |
| Mark every verdict until an agent answers | *Argued.* Any stall of a second in a plant without agents would send a whole line to re-inspection |
| Boot again after a freeze | *Argued.* With one machine missing, that is ten seconds without verdicts |
| **A node that hears no agent hails its neighbours** | Chosen. It is the boot's message, which release 3 answers too, and its checks of signatures |

The neighbours are fixed, so they cost a few lasting connections. With nodes chosen in rotation, each round would be a handshake, and the plant would end with the square of its size.
The first version counted the agents' silence from the boot, and added two connections a node to a cold start, which its test caught. A node that has just started has just asked everybody, so the silence counts from there.

A model that had written none of the code then switched off the lines before and after the frozen one. That parted the ring, and the line judged with the withdrawn version for the 35 s until an agent returned.
A node whose two followers are silent now also asks two further on, and moves on each round until one answers: 3.5 s on the same processes. To ask ever more of them would be quicker,
but after a fault of the plant's switch every node would be calling all the rest when it ends (*argued*).

`TestAnOrderPassesTheLinesThatAreOff`, `TestAThawedNodeWithoutAgentsLearnsOfARollbackFromItsMate`, `TestAnOrderThatOneNodeHasReachesAPlantWithoutAgents`, `TestThawedNodeWithoutAgentsAsksItsMateBeforeItsNextVerdict`.
