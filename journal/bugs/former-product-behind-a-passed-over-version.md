# A passed-over version hid a line's fall to its former product

**Found by** the area's earlier owner, a model, by reading. It was then shown in the rules of HQ and of a node, not on processes.

**How it showed.** A retooled line lists s2, s1 and its former product's k1, and its references have kept it from s1. A rollback of s2 took it past s1 to k1, unmarked.

**Cause.** The mark asked whether the newest remaining version is a former product's. A node falls back to the newest that it has not passed over.

**Fix.** HQ and the node leave out passed-over versions when they ask. Such a version also no longer counts as a successor, or a line that has never left
k1 would begin to mark every verdict. That half was [undone](former-product-stands-in-unmarked.md).

The node has since [stopped asking](former-product-unmarked-after-to-or-a-restore.md), and marks every such version.

**Tests.** `TestAVersionThatALinePassedOverDoesNotStandBetweenItAndItsFormerProduct` and `TestALineThatFallsBackPastAVersionToItsFormerProductMarksEveryVerdict`. Both failed first.

A tester, a model, had shown a line falling back unmarked after it was retagged while on a version without tags. The marking had already mended that: its script passes.
