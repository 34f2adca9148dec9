# A new agent called a line with a failed challenge `ok`

**Found by.** A model that tested the clients and connectors on real processes.

**How it showed.** With the other agent down, 5 of 6 MQTT statuses said `ok`, and the webhook heard the alarm end.

**Cause.** An empty watch was read as one without alarms.

**Fix.** Nodes keep the standing alarms and failed challenges, and a new agent takes them over. On an empty disk it starts MQTT only once it has heard the other agent or every line, or after 36 s.

**Test.** `TestANewAgentTakesTheStandingAlarmsFromTheNodes` fails with the fix taken out. The tester's script and its control pass.

**Cost.** An inherited alarm on frames or labels does not end by itself: it needs the other agent's history, or an acceptance. A line whose nodes are all off tells the new agent nothing.

**What failed.** This first fix also [froze the alarm of an agent that had only been off](alarm-outlasts-its-repair.md), and [let a history from before the fault end it](returning-agent-ends-an-inherited-alarm.md).
