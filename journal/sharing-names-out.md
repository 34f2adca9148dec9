# A line's nodes share a product's names out

**The problem.** A node has one loader, and all of a line's nodes took the names in the same order. So an unannounced changeover of three cameras stopped the line for three loads, where one on each node would do.
For the same reason three nodes with one free slot each all gave it to the same name, and refused the announcement.

| Option | Why, or why not |
|---|---|
| Several loaders on a node | Loads compete for the same cores, and a death could not be put down to one version |
| Each node turns the list by its place in the roster | It needs no message. But the cameras' first parts come at different moments, so each new name would reshuffle all nodes, and a dead node's name would come last |
| **Each node says what it sees to, and begins with what nobody does** | Chosen. Of two that have come equally far, the earlier in the roster keeps the name |

Only the last was built. A promise only orders a node's work, so a line mate that dies delays its name and never loses it.

In the simulation, with three nodes, three cameras and loads of 2 s, the last camera waited up to 6.4 s, and now 3.2 s. The floor is 2.4 s: a load, and the time to see that the old parts have stopped.
The rest is the standbys', which hear of parts once a second. I first wanted to tell them the cameras' true pace. But that slow pace is what keeps a standby from giving up a running name between two such messages.

**A wrong guess.** Sharing the announced names' slots seemed enough. But the first new camera's parts then took each other node's one free slot, and unloaded the two names that had been prepared there.
A name that a line mate serves now waits up to 3 s for such a slot.

**Cost.** After a changeover that was prepared in this way, each name runs on one node until the others have loaded it. The answer says so. A product with more names than a node has slots is still refused.
Versions that the line has never loaded still go one at a time while the last product runs, since one may kill its node. A damaged copy is still found only after its load: another node then takes that name second.

## What a tester found

A model that had written none of this ran two cameras on two nodes of three slots, on real processes.

**A line was called ready for a model that no node had.** The node that held it had just been killed, and its line mate still went by its last word. The agent now checks each name in `on_line_mates` against the nodes that answer.

**What held.** Prepared changeovers lost no part with the cameras up to 8 s apart, after a correction, after a stop, and after a freeze of either node. Beside a node of release 5, the line refused such an announcement, as before.
