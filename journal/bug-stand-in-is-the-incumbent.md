# A candidate was compared with a stand-in, and a worse model promoted

**Found by** a model that tested [an earlier fix](bug-crashed-incumbent-is-dropped.md) on real processes. The owner of the area, a model too, found the other ways below by reading.

**How it showed.** The runner of the good v2 crashed for the second time, and a wave of v3 began while it rested. The gate compared v3 with v1, and promoted it although it was worse than v2.

**Cause.** Records do not tell the gate which version was the incumbent, so only the node can keep a stand-in out. It did so for one failure, so that a version which keeps crashing
would not hold up its own fix. It also compared with a stand-in:

- after v2 had killed it, or failed its next try;
- if v2 had never loaded on it, although its mates ran v2;
- as the old half of a split line;
- for the rest of a rollout, once a suspension of v2 had given the slot to v1.

**Fix.** One function, `lackedIncumbent`, in the place of `failedOnce`. It names the newest good version that has worked on the line, if the node has an older one or none in its place.
The node then gives no comparison, fetches and tries that version, and reports `no_incumbent`. The wave's blocker names the node, the version and the three ways on.
A version that has loaded nowhere on the line, or that the node gave up for failing on parts, is not the line's, and holds up nothing. Both facts are now saved with the strikes.
The second had been in memory only, and outlived a later load.

**Tests.** Those in `node/swap/incumbent_test.go`, and `TestANodeWithoutItsIncumbentCallsAPersonUntilItIsExcused`. Two older tests expected the stand-in's opinion, and now expect none.

**Cost.** A crash of the incumbent on a required node holds the wave for the rest: a minute, and twice as long for each further crash. A version that never loads again, or crashes on every part, holds it until a person acts.
A node that serves the candidate meanwhile marks no disagreement. An agent of release 2 drops the cause, so HQ then says only that the node is not running the candidate yet.

**Weighed, and not built.**
- To count only the strikes since the last load leaves the other four ways.
- To keep such a node off the candidate altogether would hide its line from the gate until the promotion.
- To report `refused` would make `plant allow-stop` and the alert for refused swaps apply to a wait that they cannot end.

**Not covered.** A node on which the version has never loaded knows of its mates only while an agent hears them. With all of those off, it compares with its own version, which is then what the line runs.
