# An agent that was cut from its plant kept an old alarm on show at HQ

**Found by.** A tester of frames and the lines' watch, a model that had written none of the code.

**How it showed.** Only in reading, first by the watch's author. HQ united both agents' alarms, and one that hears neither nodes nor its peer never learns of a repair or an acceptance.

**Fix.** An agent lists the lines that have not fed its watch for 45 s. Its alarm there stands only if no agent hears the line, since silence mends no camera.

**Tried and dropped.** Sending each line's age, so that HQ could choose as the agents do, on paper. That grows every report, and the list is empty at rest.

**Tests.** `TestTheAlarmOfAnAgentThatDoesNotHearTheLineStandsOnlyIfNoAgentDoes`, `TestALineIsUnwatchedUnlessItsNodesHaveCalledLately`.
