# A plant's hold spared a line that was added with `--initial`

**Found by.** A model that tested the core, and had written none of it.

**How it showed.** The new line passed 484 of 484 defects unmarked, while status said that the version before served.

**Cause.** An alarm spared all earlier releases of its files, and a first version counts as the earliest.

**Fix.** The hold records in `From` the earliest release of those files that a line in its scope is on. A cut-off plant works out the same from its plan.

**Test.** `TestAPlantsHoldCoversALineThatBeganOnTheVersion`.

**Cost.** Such a line has no baseline, so it marks every verdict under the hold. Nodes of release 4 ignore the field.

**Not taken.** Covering every earlier release. An alarm during a cancelled return to an old version would then hold what a later rollback falls back to (`TestAnAlarmSparesAnEarlierReleaseThatIsOnlyAFallback`).
