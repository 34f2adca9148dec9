# Announcements travel as one dated list

**The problem.** Each announcement was a call of its own, retried by itself, and nodes ranked them by arrival. 250 ms between calls and 8 s for repeats stood in for an order.
So [a cut swapped two](bugs/announcements-in-a-row-swap-places.md), and [a late repeat](bugs/late-repeat-undoes-a-correction.md) undid its correction. On real processes with frozen nodes, the old code refused the right product in the second such round.

**The rule.** An agent keeps each line's announcements for ten minutes, and every call has the whole list, with ages. A node dates each by the earliest that any agent or line mate has implied, since a delay can only make one look younger.
A repeat keeps its place. Both timers are gone.

| Option | Why not |
|---|---|
| The list's order alone, as first proposed | Two agents' lists may share no entry, as when the correction goes to the other agent. A restarted agent also lists a repeat last |
| Ages, but never against a list's order | An agent that missed the original lists its repeat after the correction, which would then be dated before the original |
| Line mates pass on one age for each name, as before | Their delay is longer than the gap between two messages of a burst, and the largest delay stuck. This was the second job of the 250 ms |
| Prepare everything in the list | A restarted node would load products whose runs are over. Earlier entries only give the order |
| End a displaced announcement at once | Two stations' names may both be waiting for the last product's slots. It ends when the later one is spent, and meanwhile has no track, so that it shows as no trouble |
| Without an id, every message is new | A program that repeats its call while the line loads would undo a correction. The same names are a repeat until they have been answered |

These were reasoned through, and only the rule above was built.

**An age can lie** if its message waits in a socket. So the agent first asks the node a question, and sends the list only once that is answered. A cut or freeze must then begin within that round trip, and the next call mends the date.

**Nodes of release 5** still rank by arrival. A call for an older announcement gives them the later ones' names too, or only a question if those do not fit. `TestACorrectionStandsOnNodesOfTheLastRelease` runs that on real processes.
That test first sent the correction at once too, and failed on starved cores: one node refused it, and the answer said so. A call for the wrong announcement can be under way before its agent hears the right one, and no agent can stop an old node from ranking it last.
Giving each agent's calls their own id would make a lagging agent's wrong announcement look new as well. So beside old nodes the test now corrects once the first is answered, and at once only while they are frozen. That asks less. For new nodes nothing changed.
It rests on one agent's list, so there a repeat that reaches only a restarted agent still counts as new after 8 s.

**Cost.** One more round trip on the LAN for each call. A sender that returns to a product under the same id, within ten minutes, is refused and told to use a new one.

## What a tester found

A model that had written none of this sent MQTT announcements without ids, on real processes.

**A correction was undone after its `ready`,** in 1 of 42 rounds with an agent frozen for 2 s, and once beside a node of release 5. Each agent makes its own id for such a message. The thawed one can pass on the wrong announcement as new, and then drop the correction because the other has answered it. A unit test shows that order, but the two real runs were not traced.
An agent now passes on an answered announcement without an id once, if another came within the 10 s before it. Doing that for every one would undo a correction that was given by command meanwhile.

**What held.** A correction by command beside a frozen agent, and a burst of 131 with ids. Without ids, a return to a displaced product is refused until its first announcement has been answered, which takes about 8 s. Release 5 refused the right product in 4 of 6 rounds without ids, and this release in none of the same 6. With one of its agents or nodes left, the burst ended wrongly too.

**A second tester,** also a model, froze one agent for 1 to 3 s before both announcements. Without ids, 10 of 103 rounds still went wrong: nine unloaded the right product for a moment, and one refused it. Release 5 failed in 14 of 28. With ids, none of 49 did.

## Pairing the agents' copies

The cause was that each agent made its own id, so a node took one message for two. Now such a message's key has only its names, and each agent's id goes beside it as a *copy*.
Each agent hears each message once. So a node gives a new copy to the first such message that has none from that agent, and the earlier date stands. A second copy from the same agent is a new message.

| Option | Why not |
|---|---|
| Number each product's messages at the agent | After one restart or missed message the agents' numbers differ for good, and a restarted agent's first message is taken for an old one |
| Drain the socket before passing a message on | It mends the order within one list. The date stays late, so a correction by command at the other agent is still undone |
| Pair copies however far apart they are | With the agents down in turn, as in an upgrade, a real return to a product would be refused for ten minutes |

Only the pairing was built. Copies pair within 30 s, since an agent that is held up for longer drops the message or its connection. Calls to one agent's API are never paired.
If one agent alone hears a product, and within 30 s the other alone hears a return to it, that return is refused once, and its answer says so.

**A third tester,** a model too, ran 23 rounds without ids on real processes, with agents frozen and killed. Two refused the right product. In both, an agent had missed a message or taken it for a repeat, and its copy of a later return was paired with that one.
An agent hears messages in order, so a copy now pairs only with a message after the last that its agent has heard. Both rounds then passed. Release 5 failed in 15.
One of 14 further rounds returned to a product whose first announcement still had no answer. That counts as a repeat and is refused, before this change as after it.
