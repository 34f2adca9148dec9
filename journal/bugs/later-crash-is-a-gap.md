# After a plant's own rollback, every later crash was a gap in that version's trace

**Found by.** A model that tested the pages, on real processes.

**How it showed.** A node crashed while it served the fallback, and the trace of the withdrawn version exited 3 for good.

**Cause.** Only HQ's withdrawals ended a version's time.

**Fix.** So does the first plan that carries the plant's own rollback. The epoch at which the plant decided would not do, since a node that never got the order has it too.

**Test.** `TestACrashAfterAPlantsOwnRollbackIsNoGapInThatVersionsTrace`, which failed before.

**Cost.** A crash before such a plan comes, as during a cut, is still named.

**Second look.** A model that tested this fix on real processes found that it hid real gaps, so it was undone. A node does not put HQ's withdrawal in force until it has left the version, but it takes a plan with the plant's own rollback at once. One that has no fallback, or waits for its turn, then stamps the version with the new epoch. When it lost power, the trace exited 0 without its last 20 passes. `TestACrashOnAVersionThatThePlantHasRolledBackIsAGap` failed before, and the test above is now expected to fail. On paper we tried two other bounds. A plan that no longer lists the version would be safe, but HQ goes on listing it. A node's first verdict with another version is not enough, since a record that waits for its second opinion can follow a later one, and an idle node gives none. A fix needs the node to say in its blocks which versions it has left for good. A gap too many costs a look, and one too few costs a recall its parts.

**The fix that holds.** Each block now ends with an epoch whose plan withdraws no version that the node uses afterwards. The node raises it 4 s after it has begun to serve another version, when the last second opinion is in, and makes a block for it even while idle. A list of versions would grow with each rollback. A field of the shipment would be lost in a rebuild. Release 3 ignores bytes after a block's records, so the format's version stays. Both tests pass.
