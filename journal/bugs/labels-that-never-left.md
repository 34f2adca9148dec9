# Labels that never left their plant

**Found by.** A model that had written none of the code, on reading it, and then on real processes.

**An agent's clock was days ahead.** It joined today's stretches into a day, and HQ takes no stretch of a day that it has whole. The agent was then replaced.
Both agents told stretches again, so HQ would have heard nothing of the plant until that day was two days old: its count stayed at 2,400 labels while 1,600 more came, and status said nothing.
An agent now joins whatever the record of totals has joined.

That left the rest of the day as one stretch, and a test showed what it costs: HQ put a plant's last stretch into its alarms' newest minute, however long it was.
Four sound half days hid a loss in twelve other plants. Any plant that had stood still for days did the same, with right clocks. HQ now dates a plant's stretches from the end of its last.

An agent also joins no stretch that would still be running but for its clock's last leap. It cannot tell a leap from a time in which it was off, which then only delays the joining of one hour or day at a time.
Ageing by the newest record would need no clock, but the last labels of a plant that stops would never make a batch.

**The other agent ran release 3.** Before it tells an hour's total, an agent waits to see that hour in the other's record. Release 3 answers, but has no record.
So no label left that came over three hours after its part, and no hour's rests: about 570 labels in the run. Such an agent now counts as one that takes no turn.

**Tests.** `TestADayThatAnAgentWithAWrongClockHasJoinedGoesOnWithoutThatAgent`, `TestThePlantsThatStandStillDoNotDrownTheFleetsAlarm`, `TestAClockThatIsSetAheadJoinsNoStretchThatIsStillRunning`, `TestAnAgentAwaitsNoTurnOfOneOfRelease3`.
