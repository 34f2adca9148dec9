# An agent that had been off ended the alarm that a new agent had inherited

**Found by.** A model that tested the fixes on real processes.

**How it showed.** A stopped line's alarm went 5 s after the agent's return. HQ had also shown none for 26 s after the new agent's start.

**Cause.** [An earlier fix](new-agent-ends-a-lines-alarm.md) let any history replace what was inherited, also one from before the fault. And only MQTT waited for the new agent to hear its nodes.

**Fix.** Inherited alarms carry over into a history that is shorter than the one that raised them. A new agent reports that it does not know the alarms yet. HQ then keeps those that it has, and the plant's status warns.

**Test.** `TestAHistoryFromBeforeAnInheritedAlarmDoesNotEndIt` and `TestAnAlarmStandsUntilANewAgentKnowsWhichDo` failed before. The tester's script and its control pass. The warning has no test.

**Cost.** A field in the stored watch, and one in the report. Such a history gains 45 s of age, so that the other agent takes it back.
