# New nodes served the target of an old `rollback --to`

**Found by.** A tester of the core, a model that had written none of the code.

**How it showed.** After `rollback v3 --to v1`, v4 was promoted. A node on an empty disk in a cut-off plant then served v1, unmarked, beside peers on v4. So did a line that was added in a freeze, although `fleet apply` had named v4.

**Cause.** A node prefers a release that needs no word from HQ. A rollback's target stayed such a release for ever, and for a new node it was the only one.

**Fix.** For a node with no release of its own, the target counts only while it is the line's newest sound one.

We did not clear the flag at the next promotion. A node that was off through both must still leave the version that the rollback passed over, and stored plans would keep the flag.

**Test.** `TestANewNodeStartsOnItsLinesVersionAndNotOnAnEarlierRollbacksTarget`.

**Cost.** None known.
