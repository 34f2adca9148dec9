# A line's alarm that ended while its receiver was down was never sent

**Found by.** A model that tested the clients and connectors, and had written none of them. It came from the code.

**How it showed.** In a test of the rules, the receiver got neither the beginning nor the end.

**Cause.** The next event was worked out from the present alone.

**Fix.** The leader remembers each line's alarm until the feed has it. That takes one entry for each line, model and sign, so an alarm that flaps is told once.

**Test.** `TestALinesAlarmThatEndsWhileTheReceiverIsDownIsStillTold`.

**Cost.** None. The memory is the leader's own, so an election during the outage still loses an alarm that has ended.
