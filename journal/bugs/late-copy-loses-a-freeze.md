# A freeze and `two_people` were lost if their plant called late

**Found by** a model that tested HQ, on real processes.

**Cause.** Only a restore kept them. A model that reviewed the finds saw that a restore, a late copy and a diverged plan all dropped holds too.

**Fix.** Burying a history keeps its freeze and `two_people`, unless this one has ended the same. All three ways keep the alarms that nobody has lifted. `TestAnotherHistorysGuardsStandUnlessThisOneHasEndedThem` and `TestNoLostHistoryLiftsAnAlarm`.

**Cost.** A late plant can freeze the fleet or hold a version, until a person ends that.
