# A history without the alarm won over one with it

**Found by.** A model that tested the fixes on real processes.

**How it showed.** An agent that was frozen for 29 s never took a stopped line's alarm. And one that returned ended the alarm that a new agent had raised.

**Cause.** Only age and provenance ordered two histories.

**Fix.** One with an alarm replaces one that has neither an alarm nor that alarm's end. A new agent goes on from the age that the nodes knew, so that the two can be compared.

**Test.** `TestAnAgentTakesAnAlarmThatBeganInAShortAbsence` and `TestAReturningAgentTakesTheAlarmThatANewOneHasRaised` failed before. The tester's scripts and their controls pass.

**Cost.** Two fields in the summary. The longer history is lost in the second case. A node that has been off since an alarm can give that to a new agent, until sound parts end it.
