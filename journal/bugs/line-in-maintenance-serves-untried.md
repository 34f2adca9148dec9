# A line that was in maintenance took a version untried

**Found by.** A model that tested the core on real processes, and had written none of it.

**How it showed.** Back from maintenance, it passed 418 of 418 defects with a version that was blind only there.

**Cause.** Only a line that could run a shadow at that moment was held.

**Fix.** A line whose nodes are all in maintenance is held if one of them has two slots.

**Test.** `TestALineInMaintenanceWaitsForItsOwnLabels`.

**Cost.** Such a line needs about ten labelled defects before it follows, and status lists it meanwhile.

**Second look.** A model that tried the fix showed that a line still served untried if only its two-slot node was in maintenance. That is held too, and waits for the node or a person. `TestALineWhoseOnlyTwoSlotNodeIsInMaintenanceIsHeld`.

**Still open.** The default waves split such a line, as they do one that has only one-slot nodes, so half of it serves untried. `TestTheDefaultWavesSplitNoLineWhoseSecondSlotIsInMaintenance` is expected to fail.

**Two fixes that failed.** Both held the line instead, and a testing model broke each. The first still required a plant's only line, so HQ refused the whole rollout. The second required no such line, so a fleet with a spare on every line got one wave for all. That was worse than the bug, and is undone. `TestSparesInMaintenanceLeaveTheDefaultWavesTheirCanary`.

**A third attempt, not adopted.** It left the waves as they are, and held such a line unless it was a canary or went back. The expected failure ended, and the canary stayed alone. It ran on five fleets in the tracker's tests, and never on real processes. The node's return or a waiver freed all five, and a skip or an excuse four. But every such rollout now waited, against the manual's word that no gate waits for a node in maintenance. In two fleets it asked for no person, and in none did its reason name the node. A whole fix must also stop requiring the line, and keep the canaries' wave from being the last.

**Since release 6.** This is fixed, and its test passes: see [one standing for each line](../one-standing.md).
