# A line that was in maintenance took a version untried

**Found by.** A model that tested the core on real processes, and had written none of it.

**How it showed.** Back from maintenance, it passed 418 of 418 defects with a version that was blind only there.

**Cause.** Only a line that could run a shadow at that moment was held.

**Fix.** A line whose nodes are all in maintenance is held if one of them has two slots.

**Test.** `TestALineInMaintenanceWaitsForItsOwnLabels`.

**Cost.** Such a line needs about ten labelled defects before it follows, and status lists it meanwhile.

**Second look.** A model that tried the fix showed that a line still served untried if only its two-slot node was in maintenance. That is held too, and waits for the node or a person. `TestALineWhoseOnlyTwoSlotNodeIsInMaintenanceIsHeld`.

The default waves split such a line, so that half of it served untried. They now do that only to a first canary. They hold any other, and do not require it. At first they still required a plant's only line, and a model that tried this showed that HQ then refused the whole rollout. `TestTheDefaultWavesSplitNoLineWhoseSecondSlotIsInMaintenance` and `TestTheDefaultWavesGoOnWithoutAPlantWhoseOnlySecondSlotIsInMaintenance`.
