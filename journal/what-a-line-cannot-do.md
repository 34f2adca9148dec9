# What a line cannot do

We went through the faults of nodes and lines for which testers, who were models, saw no fix. One argument fell: a node cannot tell a restart from a
shutdown, but it can tell [whether parts arrive](bugs/last-node-quits-with-no-mate-back.md). These stand.

| Fault | Why |
|---|---|
| A node on an old disk goes to a lower epoch if no machine with the newer plan answers in 10 s | It sees just what a sound node with a dead neighbour sees. One promise needs it to wait, and another to serve |
| A line's only one-slot node stays on a withdrawn version | It has room for one model, and the line must keep a serving node. It marks its verdicts |
| A plant's only running node takes no new version | Its epoch would be on one node's disk, and could fall with that disk |
| A fallback that has never loaded on a line of two, and keeps the machines that load it down for over 20 s, takes both | The last node sees just what it would if its mate had lost power in that load. We first had it refuse, and a dead mate then blocked the rollback |
| As many different crashing frames as a line has nodes take them all | Nothing shows that a frame crashes a model until it has, and the last node must take new parts |
| A frame that kills the whole node goes from mate to mate | A dead node warns nobody. To announce every part beforehand would cost each a round trip. [A rule in the client](open-line.md#a-frame-that-kills-a-node) was tried |
| A pause that also stops the boot clock lengthens a candidate's life | No clock of the machine saw the pause. The next answer of an agent ends it, if there is one |

## A second look

When lines got their [record of taken releases](one-way-forward.md), we tried each argument again by looking for any input that tells the two cases apart.

- **Two agents that each fetch.** HQ hears both, and could tell the second to wait. But a frozen agent still holds its connection, and a rollback's download would wait for it. And if no machine reaches both, each side needs its copy. It costs bytes and no verdict.
- **An old disk.** A hardware counter would tell, but an image of a virtual machine takes that along. Marking the verdicts of every start on one answer would mark each cut-off start with a machine missing.
- **The only one-slot node.** Leaving for the length of one load is the other choice. The promise on lines forbids it, and `plant allow-stop` gives it to a person.
- **The only running node.** Its plan is on an agent's disk too, so one could count that as the copy. Then any two machines no longer restart the plant safely: this node on an old disk and the other agent would both vouch for the lower epoch.
- **A fallback that kills.** It is now rarer. A line falls back to releases that it has served, so only `--to` or a last resort has never loaded there.
- **A pause that no clock saw.** A count of parts is no clock, since stations stop too.

All six stand. Their tests now assert the behaviour that the manual states.
Since release 5, a start on one answer [does mark its verdicts](bugs/an-old-disk-passes-unmarked.md).
And a line's last node [no longer tries a fallback that may kill](bugs/a-deadly-fallback-takes-both-nodes.md).
