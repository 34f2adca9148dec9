# A replica's slow clock brought a suspended version back

**Found by.** A model that tested the core on real processes, and had written none of the code.

**How it showed.** Without a majority, one replica suspended v2. Another, five minutes behind, then suspended v1. The line returned to v2, unmarked.

**Cause.** Of two suspensions that together leave a line nothing, the one with the earlier signed time counted.

**Fix.** The one that a machine got first counts. Always keeping the oldest version would need no order at all, but brings v1 back if that was suspended first.

**Test.** `TestASecondRollbackWithoutAMajorityLiftsNoFirst` wanted the order of the signed times. It now wants that of arrival, and failed before. The tester's script passes.

**Cost.** If two such orders reach a line's nodes in different orders, the line is on two versions until HQ decides. A node of release 4 still goes by the times.
