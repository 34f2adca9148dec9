# A crash took back an alarm that had been announced

**Found by** a model that read the history of the tests. One had been made to wait for the agents' files. If both agents died within a second of an alarm, it was gone until the line's parts raised it again.

**Cause.** An agent reported what it had in memory, and saved once a second.

**Fix.** A change of alarms is saved at once, and goes to HQ, status and MQTT afterwards. A track that the agent has never saved does not wait, since its alarms come from the other agent or the nodes, and a gap would be published as their end. The watch's own page and the nodes' marks never wait.

**Test.** `TestAnAlarmThatWasAnnouncedOutlivesACrash`, which was an expected failure, and `TestADiskThatSavesNothingSilencesNoAlarm`. `TestADarkCameraIsMarkedAndNamedEverywhereUntilAPersonAcceptsIt` is as it was before the wait.

**Cost.** An alarm comes one write later, and 2 s later on a full or hung disk.

**A crash on a full or hung disk** loses it only if the nodes have not had it either. They get it with the answer to their next counts, save it, and give it back to a restarted agent. `TestTheNodesBringBackAnAlarmThatNoAgentsDiskTook` passed on the unchanged code. For the seconds before that, two promises conflict: an alarm cannot both wait for a disk and ring when no disk works. It rings.
