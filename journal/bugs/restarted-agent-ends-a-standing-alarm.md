# A restarted agent published the end of an alarm that stood

**Found by.** A model that tested the clients and connectors, and had written none of them.

**How it showed.** One unbroken fault of a camera was published as ended 5 times in 8 restarts. In a test of the rules, the status also lost the alarm. An alarm that one agent had wrongly ended was never published again by the other.

**Cause.** A node's alarm ended as soon as any other node of its line was heard without it.

**Fix.** Such an alarm stands, in the status too, while its node may only be unheard: for 20 s after the number of heard nodes changes, and while the other agent hears more nodes and has the alarm. An agent that still sees an alarm 30 s after its published end begins a new one.

**Test.** `TestANodesAlarmStandsWhileEitherAgentHearsItOrMaySoon` and `TestAnAlarmThatTheOtherAgentEndedTooSoonBeginsAgain`.

**Cost.** The alarm of a node that dies ends about 20 s later.
