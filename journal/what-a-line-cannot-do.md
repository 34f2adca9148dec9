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
