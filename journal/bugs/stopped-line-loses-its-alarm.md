# A line that is off loses its alarm when another agent takes over

**Found by.** A model that tested [the fix for an idle line](idle-line-loses-its-alarm.md) on real processes, and had written none of it. It is no regression from that fix.

**How it showed.** With one agent off, a challenge failed. 10 s later the line's nodes were shut down. The other agent died, and the first started. HQ's status dropped the alarm for as long as the line was off, and the webhook got `line.alarm_ended`. When the line was switched on, MQTT said `ok` for 3 s while it served. That was so in 3 of 3 runs.

With nodes of release 4, a line that stayed on lost an alarm that was 35 s old to the end of the run, in 2 of 2. So did one with new nodes, in one run, when the agent that died was of release 4.

**Cause.** 9 s after a start, or 36 s on an empty disk, `KnowsAlarms` holds for all lines, even those that the agent has never heard. HQ's `lineAlarms` then puts that agent's word above the saved alarm, although it lists the line as `Unwatched`. And a node's `sendCounts` sleeps for 3 s before its first call, while its polls already say that it serves.

**Why it is open.** It was found just before the release, and no fix was tried. The finder's idea is to know alarms by line: HQ keeps a line's saved alarms, and MQTT withholds `ok`, until the agent has heard that line or its peer. A node would also call at once when it starts.

**Test.** `TestALineThatIsOffKeepsItsAlarmWhenAnotherAgentTakesOver` is expected to fail. It shows HQ's part, and neither MQTT's 3 s nor release 4.

**Since then.** Release 6 [mends what was left open](../knowing-alarms-by-line.md).
