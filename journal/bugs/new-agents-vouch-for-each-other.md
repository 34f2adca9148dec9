# Two agents that start together on old or empty disks call a failed line `ok`

**Found by.** A model that tried to break [the fix for idle lines](idle-line-loses-its-alarm.md). The bug is older than that fix.

**How it showed.** A challenge had failed, and the nodes had the alarm. Both agents started on older disks, or on empty ones. MQTT said `ok` until the nodes' next call, within 3 s, and the webhook heard the alarm end, in 14 of 14 starts.

**Cause.** Any answer of the other agent counts as knowing the alarms, also of one that knows no more.

**Fix.** None was tried, for lack of time to test one. The finder's idea is that an agent's word should count only if it knows the alarms itself.

**Test.** `TestAnAgentTakesNoWordOfAPeerThatKnowsNoAlarmsEither` is expected to fail.

**Cost.** None.

**Since then.** Release 6 [mends what was left open](../knowing-alarms-by-line.md).
