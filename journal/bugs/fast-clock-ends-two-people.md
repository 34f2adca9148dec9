# With HQ's clock eight days ahead, one admin turned `two_people` off

**Found by** a model that tested the core, on real processes.

**Cause.** A last person's week was the difference of two wall clocks.

**Fix.** Leaders also time it on their steady clocks, and save that every ten minutes. `TestALastPersonsWeekIsTimedByLeadersAndNotByTheWallClock`. `TestItTakesTwoToTurnTwoPeopleOff` had asserted that the wall clock is enough.

**Cost.** A field in HQ's state. Each change of leader adds up to 20 minutes to the week, and one that is under way starts again at the upgrade.
