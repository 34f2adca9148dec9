# An allow-stop for one version stopped the line for another

**Found by.** A tester of the core, a model that had written none of the code.

**How it showed.** The permission was given during a cut, when the swap could not begin. HQ withdrew that version and promoted the next, and the line
stopped for it when the link returned.

**Cause.** A permission named the version to leave and the reason, and not where the node was going.

**Fix.** For a move forward it also names the release. For a fall-back it does not, since a node may try several versions in turn.

**Test.** `TestAPermissionToStopCoversNoOtherVersion` failed first.

**Cost.** None found.
