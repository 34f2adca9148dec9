# After a restore, a webhook's receiver never heard that an alarm had ended

**Found by.** A model that tested clients and connectors, on real processes.

**How it showed.** The receiver had got `plant.silent` and `rollout.blocked` before the backup. Both were over after the restore, and no event said so.

**Cause.** A backup kept how far a receiver had been told of the history, but not which alarms stood there.

**Fix.** It keeps those too, and a restore joins them with those of the state that it replaces. HQ cannot know whether the receiver has heard their end since, so it tells of each again: that it has ended, or that it stands.
Taking them as told, which the tester had suggested, would have kept quiet about a plant that had come back and fallen silent again.

**Test.** `TestAfterARestoreEachEarlierAlarmEndsOrIsToldAgain`, which fails without the fix.

**Cost.** An alarm or its end can come twice. An alarm from after the backup is lost with HQ's disks, and gets no end: nothing that is left has a record of it (`TestAnAlarmThatCameAfterTheBackupEndsAlthoughHQHasLostItsDisks`, which is expected to fail).
