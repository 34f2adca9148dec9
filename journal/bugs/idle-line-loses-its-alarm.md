# On an idle line, an agent that was off called a failed challenge `ok`

**Found by.** A model that tested the clients and connectors on real processes. Release 4 has it too.

**How it showed.** With one agent off, a challenge failed and the line stood still. The other agent died 10 s later, and the first started. MQTT said `ok` from then on, and the webhook heard the alarm end. If the nodes did have the alarm, that lasted for up to 27 s.

**Causes.** Nodes get and return alarms with their counts, which an idle node sent every 30 s. And an agent with any watch on its disk, however old, took itself to know the alarms.

**Fix.** An idle node calls every 3 s, like a busy one. An agent that starts waits for the other agent or every line's nodes, whatever its disk has, and then until it reports what they told it. Calling only when an agent returns or a challenge is recorded would have needed a new field in the polls, and more state.

**Test.** `TestAnIdleNodeCallsItsAgentsInEveryRound` and `TestAnAgentThatWasOffKnowsTheAlarmsOnlyOnceItReportsThoseOfTheNodes` each fail without their half. Both forms of the tester's script and its control pass.

**Cost.** An idle node makes one small call to each agent every 3 s for each loaded name. If an agent starts while the other is silent and a whole line is off, its MQTT begins after 9 s, and it shows `catching_up` until then. At first that was 36 s, as on an empty disk, and a tester showed that a PLC then calls sound lines unknown. An announcement within the wait gets no answer and must be sent again, so that tester's script still fails on it.

**Still open.** If the only running agent dies within 3 s of an alarm, before a node has called, only its disk has the alarm. Nodes of release 4 keep no alarms, and its agents give them none, so with either there is no such bound. [A line that is off](stopped-line-loses-its-alarm.md) loses its alarm too. `TestAnAlarmOutlivesTheOnlyRunningAgentBeforeANodeHasCalled` is expected to fail. To end this, an alarm and the challenge's answer would have to wait until a node confirms that it has them. That was not built.

**Since then.** Release 6 [mends what was left open](../knowing-alarms-by-line.md).
