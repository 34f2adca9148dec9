# What is still open on nodes and lines

Each known issue, and how far we got. The reasoning is a model's.

| Issue | State |
|---|---|
| A node on an old disk goes to a lower epoch | [No fix is possible](what-a-line-cannot-do.md): it sees what a sound node with a dead neighbour sees |
| A line's only one-slot node stays on a withdrawn version | [No fix is possible](what-a-line-cannot-do.md) that keeps a serving node |
| A plant's only running node takes no new version | [No fix is possible](what-a-line-cannot-do.md) that keeps its epoch from falling with one disk |
| A fallback that keeps machines down takes a line of two | [Tried, and undone](what-a-line-cannot-do.md): a dead mate then blocked the rollback |
| As many crashing frames as nodes | [No fix is possible](what-a-line-cannot-do.md): the last node must take new parts. [Knowing frames by their bytes](one-frame-many-nodes.md#what-a-second-look-found) was weighed |
| A pause that stops the boot clock | [No fix is possible](what-a-line-cannot-do.md): no clock saw it |
| A lone spare, under agents that have never heard its line | [Mended but for that case](bugs/lone-spare-takes-an-unscored-version.md), in which no running machine of the plant has the fact. HQ could record it, which we [weighed and did not build](bugs/rollback-to-a-version-that-was-passed-over.md) |
| A stand-in is the incumbent after a second crash | [Two fixes were built, and undone](bugs/stand-in-is-the-incumbent.md): each bred wrong promotions |
| A node on which the good version keeps failing compares with an older one | [Tried, and undone](bugs/stand-in-is-the-incumbent.md): with no second opinion, a blind candidate served unmarked. The gate would have to keep such comparisons apart, and count them only against the candidate |
| A version that was given up on parts is not the incumbent | To wait for its next try was [built and undone](bugs/shadow-evicts-the-version-that-reads.md): a shadow takes the fallback's slot, so the frames that it cannot read got no verdict. No fact tells a passing fault from a camera's habit before that |
| A passed-over stand-in is the incumbent | [Mended for a first failure](bugs/passed-over-stand-in-is-the-incumbent.md). The rest is the bug above that was undone twice |
| A stand-in's marks outlast the references' hold | Tried, and undone: see below |
| A node that was off takes a missed version when its own is rolled back | [Built, and undone](bugs/node-that-was-off-takes-a-missed-version.md): a full disk then held up a rollback |
| A plant that is cut off just before a promotion swaps in a freeze | Not attempted: see below |
| A node in shadow answers 400 to a frame that only a mate reads | [Built, and undone](bugs/shadow-node-answers-400.md): broken frames then made other parts late |
| A node stops on the word of a mate that reads no frame | Not attempted: see below |
| A frame that kills a node | Tried, and not kept: see below |
| Agents that do not hear each other both fetch | Partly impossible, and the rest not attempted: see below |
| The same words for a skipped version and a weaker one | Not attempted. The words are true, and both kinds are treated alike. To tell them apart takes a second list on nodes and in reports, and a second mark in plans |

## A cut just before a promotion

A model read of this, and we showed it on processes: a plant served v2 as a candidate, was cut off and excused, and v2 was promoted 3 s later. The plant went back to v1 for want of HQ's word, returned in a freeze, and served v2.

HQ [marks a promotion as missed](bugs/excused-plant-changes-in-a-freeze.md#the-second-fix) only where it knows of no node on the version, and this plant's last reports were fresh. No report can show that the link will carry the next plan.
A fix would mark every plant at every promotion, or have nodes ask before each move forward to a good version. The first would mark the very version that nodes serve, and the second was built once, and held up a cancel. The plant does get a version that it has served, and that has passed its gate.

## A mate that reads no frame

A tester, a model, showed it on processes. A camera changed during a shadow wave, and one node of two went back to the version that read its frames. The other kept the shadow, and [sent every part on](bugs/shadow-node-answers-400.md).
The first then got SIGTERM, and ended at once: 120 of 400 parts had no verdict.

We weighed two rules, and built neither. If ten parts without a verdict made a node no cover, a line that reads nothing could swap no one-slot node, and a standby that gets only broken frames would keep its mate from ever stopping.
If they made it give its version up, broken frames would give the shadow an older incumbent.

## A frame that kills a node

A dead node warns nobody, but the station sees its connection break. We gave the Go client the nodes' own rule: it gives a part up once two nodes have died with it. The second had
to break a connection that was made for that part, since an idle one may have been dead for long. One run each, on processes, on a busy machine:

| | The client as it is | With the rule |
|---|---|---|
| Nodes of five that one such frame killed | 5 | 2 |
| Parts without a verdict, when two nodes of three were killed together 40 times under 40 parts a second | 0 of 912 | 1 of 908 |

Two nodes that die of a frame look just like two that are killed with a part in hand. So the rule makes an ordinary fault cost a verdict that a live mate could have given, to guard against one
that we can only stage: our test's runner sends its node a signal. Models run in other processes, decoders' panics are caught, and the memory for frames is bounded.
The rule also does nothing for other clients, or for a line of two, where it would have to give up the part of every node that dies. We did not keep it.

To have nodes announce each part to their mates would reach every client, and meets the same doubt. We did not build that.

## A stand-in's marks

We let a node that stands in with a passed-over version drop its marks on the word on which its mates would take that version: a fresh confirmation that does not hold it. In the node's rules the known issue's test then passed,
and `TestANodeDoesNotTakeAPassedOverVersionOnTheWordFromWhileItStoodIn` failed: the node stayed on the blind version, unmarked, although its own had loaded again.

An agent's silence is no clearance. From reading, one of release 2 holds no good version, and none holds any on a line that can spare no node for a trial. A mate on that version is no sign either,
since it may be standing in too. A fix needs a new word from the agent that the version has passed. Marks too many are the safe side, so we undid ours and built no other.

## A rollback that waits for a hung disk

A model once saw `rollback --wait` time out for a node that had left the version. We reproduced it on processes, with one of three nodes' writes held up. The node served the fallback, and no part went unjudged.
The command exited 3, and it, `status` and `plant status` all named the node with "cannot write to its disk". It exited 0 once the writes went on.

That is no bug: the node's disk still has the version as good, and the manual says that it may not confirm. `TestANodeWhoseWriteHangsLeavesAVersionAndSaysWhyItDoesNotConfirm` holds it.
A disk that returns errors is [treated more leniently](bugs/rollback-confirmed-on-no-disk.md). We did not extend that, since every disk that is merely slow would then confirm a rollback that a power cut can take from it.

## Two agents that both fetch

If no machine reaches both agents, each side needs a copy, and two must cross the link. A frozen agent looks like a dead one, and to wait for it would let a death hold up a rollback's download.

That leaves two agents that both reach the nodes and not each other. HQ could give the download to one, and the other could copy from nodes. We made no attempt: it needs a lease
across replicas, and saves one copy of a model.

## A scenario of the simulation, on other seeds

`TestLines` runs two seeds. With 40, "a line's last node tries no new version" fails at seed 11. The fault is the scenario's: it kills the mate after the node has had its turn and begun to load.

## Mutants that random schedules found late

Every change to the rules moves the schedules, and CI once ran out of time on one mutant. We ran 79 of the schedules' mutants, and 74 were caught within 400 seeds. Two more took 479 and 572.
The other three took 1,082, 1,556 and longer than we waited. Those three, and the one from CI, now have scenarios, and are caught at the first seed.
