# A candidate is compared with a stand-in: two fixes, both undone

**Found by** a model that tested [an earlier fix](crashed-incumbent-is-dropped.md) on real processes. The fixes and their testers were models too. The bug is open.

**How it shows.** The runner of the good v2 crashes for the second time, and a wave of v3 begins while it rests. The gate compares v3 with v1, and can promote it although it is worse than v2.
`TestAStandInIsNotTheIncumbentAfterASecondCrashEither` is expected to fail. From reading, an older version also stands for the incumbent as the old half of a split line, and after a lifted suspension,
and so does [a passed-over one that stands in](passed-over-stand-in-is-the-incumbent.md) after a second failure.

**Cause.** Records do not tell the gate which version was the incumbent, so only the node can keep a stand-in out. It does so for one failure, so that a version which keeps crashing does not hold up its own cure.

**The first fix** never compared with a stand-in if the good version had loaded anywhere on the line, and called a person. On real processes:

- On a line where v2 crashes on every part, v3 got no second opinion. A blind v3 passed over 400 defects unmarked in a minute, with no tripwire.
- Only required nodes held the wave, so a v3 with a recall of 0.8 on such a line was promoted.
- A version that a plant had loaded only in shadow, and whose promotion it had missed, counted as its own. A shadow wave made it serve that in a freeze.
- A line's last node loaded, as its incumbent, a version that had killed it twice, and the line stopped.

**The second fix** waited only for a version that had worked on the node and had not failed three times early in a row. It cut the rest to a minute, kept the node off the candidate meanwhile,
and held the wave for any such node. That mended the bug and those four. The next tester found:

- A line that had waited got no soak, so a candidate that was blind there was promoted within a second of the hold's end. That took one crash on each node.
- A one-slot node of a line that lagged never made its try, and held a shadow wave for ever.
- With one crash a minute anywhere in the wave, some node was always waiting, and the cure for those crashes never passed.

Each was worse than the bug, so we undid both.

**What we learned.** The stand-in's opinion has a second job: it guards the candidate's verdicts, and keeps its line in the gate's sight. Any rule that withholds it needs a hold at HQ, and that hold
needs a soak after it and an end. A fix should leave the opinion, and have records say that it is a stand-in's, so that the gate counts it only against the candidate. That changes records, tallies and the gate, and we did not try it.

**A hold at HQ alone,** weighed on paper by a later model and not built. Reports name each node's two versions, so HQ could hold a wave and call a person while some node compares with another than its line's good one.
That leaves the opinion in place. But the gains that were counted meanwhile stay in the tallies when the node recovers, so the wrong promotion only comes later. And with one crash a minute the hold never ends, as in the second fix.
