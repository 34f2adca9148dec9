# A line that was in maintenance took a version untried

**Found by.** A model that tested the core on real processes, and had written none of it.

**How it showed.** Back from maintenance, it passed 418 of 418 defects with a version that was blind only there.

**Cause.** Only a line that could run a shadow at that moment was held.

**Fix.** A line whose nodes are all in maintenance is held if one of them has two slots.

**Test.** `TestALineInMaintenanceWaitsForItsOwnLabels`.

**Cost.** Such a line needs about ten labelled defects before it follows, and status lists it meanwhile.

**Not changed.** A line that works on one-slot nodes while its only two-slot node is in maintenance counts as one without a second opinion. Nothing could lift its hold.
