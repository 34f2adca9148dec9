# A power cut left a line's nodes with no model

**Found by.** A tester of the operator's tools, a model that had written none of the code.

**How it showed.** Power failed 10 s after a confirmed `rollback --to`, on disks that kept only what had reached them. With the agents down, no node judged.

**Cause.** A node counted a model as held up to 90 s before it synced it, and relied on the agents to send it again.

**Fix.** Nodes sync first, as agents do, and the other way is deleted. A sync in the background would have left a shorter gap.

**Test.** `TestAModelThatCannotBeSyncedIsNotHeld`.

**Cost.** Each download waits for its syncs.
