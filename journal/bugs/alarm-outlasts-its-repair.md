# An agent with a sound disk kept an alarm after its repair

**Found by.** A model that tested the fixes on real processes.

**How it showed.** The agent was off when a lamp failed, and started after the other had died. The alarm still stood after 3,900 sound parts.

**Cause.** [An earlier fix](new-agent-ends-a-lines-alarm.md) treated any agent that had missed production like a new one, which cannot tell a repair.

**Fix.** An agent that knows what is usual takes the sign as proven in its own tests, which then end the alarm as usual. One that has missed an acceptance, or has never learnt that camera or version, still keeps it until it hears the other agent or a person accepts.

**Weighed.** Ending it after 30 s without the sign. A slow line takes longer than that to prove a fault anew.

**Test.** `TestAnAlarmThatAnAgentHasMissedEndsAfterTheRepair` failed before. It covers black frames only. The tester's script and its control pass.

**Cost.** A field in the stored watch.

**Second fix.** That left the alarm of a new agent, and of one that had missed an acceptance. Both lacked what is usual, so the nodes now keep the line's whole history while an alarm stands, and such an agent goes on with it. This replaces the first fix, and [the carrying over of inherited alarms](returning-agent-ends-an-inherited-alarm.md). `TestAnAlarmEndsAfterTheRepairAtAnAgentThatHasMissedAnAcceptance` was expected to fail, and now passes, as does `TestAnAlarmEndsAfterTheRepairAtANewAgent`. It costs 2.6 kB for one camera, in each node's counts and their answer, during an alarm.

**Weighed for that.** Ending the alarm once the nodes mark no more frames. A lamp that is only dim after its repair would then become the usual.
