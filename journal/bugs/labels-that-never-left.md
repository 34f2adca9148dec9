# Labels that never left their plant

**Found by.** A model that had written none of the code, on reading it, and then on real processes.

**An agent's clock was days ahead.** It joined today's stretches into a day, and HQ takes no stretch of a day that it has whole. The agent was then replaced.
Both agents told stretches again, so HQ would have heard nothing of the plant until that day was two days old: its count stayed at 2,400 labels while 1,600 more came, and status said nothing.
An agent now joins whatever the record of totals has joined. The fleet's alarms still get the rest of that day as one stretch.

**The other agent ran release 3.** Before it tells an hour's total, an agent waits to see that hour in the other's record. Release 3 answers, but has no record.
So no label left that came over three hours after its part, and no hour's rests: about 570 labels in the run. Such an agent now counts as one that takes no turn.

**Tests.** `TestADayThatAnAgentWithAWrongClockHasJoinedGoesOnWithoutThatAgent`, `TestAnAgentAwaitsNoTurnOfOneOfRelease3`.
