# The Go client kept giving parts to a silent node, and could not afford to leave it

**Found by.** A tester of the clients, a model, on real processes.

**How it showed.** One of two nodes was paused, and its mate was idle. At a part every 3 s, 13 of 30 parts waited the whole 2 s, or with 500 ms on `ctx`
10 of 30 had no verdict. In trays of 40 a second, 161 of 1,200 had none. Single parts at 40 a second lost nothing.

**Cause.** A silent node was forgiven after 2 s, although it had not answered, and each part that then left it was charged to the hedge budget. That
is refilled by parts, so a slow station never earned it back, and it holds four hedges, so a tray outran it.

**Fix.** The tester's idea. A node with which a part loses patience is probed, and stays last until it answers a probe or gives a verdict. It is still
asked when its mates refuse or are silent. Once it has answered nothing for twice a part's patience, leaving it is free, provided that the part has
never found all mates silent or late too. The tester's two scripts then showed no part over 400 ms and none without a verdict.

**Tests.** `TestASilentNodeMakesNoPartLateAtAnyPace` failed first, in 7 of its 10 cases. The others in `station/silence_test.go` guard recovery, the last
resort, the budget and the backlog after a stall. All run on a virtual clock.

**Tried, and failed.** Counts are requests for 400 parts on a virtual clock, on five nodes that answer everything 1.9 s late. The old client made 490.

| Rule | Requests |
|---|---|
| The node that has been silent longest goes last, and any mate that answers makes a hedge free | 928 to 975 |
| The same order, and no free hedge once a part has found its mates silent or late | 540 to 574 |
| As landed: silent nodes take turns, so that a line that is silent all over does not pile its parts on one | 490 |

**Cost.** One `GET /v2` when a part loses patience, one at a time for each node, and one a second to a dead node. A line that is so overloaded that parts
reach `Timeout` makes about a tenth more requests (660 for 600, on two nodes). Probes leave idle connections, and a part that times out on one is sent
again: without that retry, old and new made the same number. The budget has never covered parts that move on after `Timeout`.

**Still open.** Where the mates' verdicts are late too, the parts that a node holds when it falls silent still depend on the budget:
`TestATrayLeavesASilentNodeForAMateThatIsLate`, seen only in that test. Free hedges there would look the same as those of an overloaded line. A node that
answers probes while its model is stuck is tried again every 2 s, as before.

That was a lead for a slow station, and did not show on real nodes: they send parts away while a model is held up, and soon end its runner. We stopped one node's runner
whenever it had come back. At a part every 1 s and every 3 s, all 20 parts had a verdict, the slowest after 164 and 325 ms. A server of another kind that answers probes and hangs on every part does make a slow station's parts late.

**Second look.** A tester of the fix, a model, found the new client about equal or better in 18 scenarios on real nodes. On two mock servers at 109% of their capacity it sent four times the probes, since a busy node that answers one is soon called silent again.
Of 437 parts, a mean of 73 got no verdict there, against 46, but seven runs of each ranged from 4 to 110 and from 9 to 66. 
The cause is that an answered probe also lifts the limit of one a second.

**Tried, and undone.** With the limit kept, probes fell from about 1,800 to 459 in four runs of the tester's script, and 7 or 8 parts had no verdict, against 3 to 23.
But a node that fell silent twice within a second stayed so until its next verdict. The next tester, a model, froze one node of two and gave the other uneven frames: 46 and 60 of 684 parts were late, against 26 before.
`TestANodeThatIsOftenSlowIsProbedEachTime` failed with the limit. The probes are an open bug again: `TestAnOverloadedLineGetsAboutOneProbeAPart`.

The milder form is older, and open too. All silent nodes have the same place, so until its probe is answered a node on a slow frame takes turns with one that is frozen: `TestANodeOnASlowFrameComesBeforeOneThatHasLongBeenSilent`.
To put the longer silence last was not tried. A line that is silent all over must still take turns.
