# A line's alarm that ended while its receiver was down was never sent

**Found by.** A model that tested the clients and connectors, and had written none of them. It came from the code.

**How it showed.** In a test of the rules, the receiver got neither the beginning nor the end.

**Cause.** The next event was worked out from the present alone.

**Fix.** The feed keeps each line's alarm until it is told. The first fix kept them only in the leader's memory, where an election lost them. That takes one entry for each line, model and sign, so an alarm that flaps is told once.

**Test.** `TestALinesAlarmThatEndsWhileTheReceiverIsDownIsStillTold` and `TestANewLeaderTellsOfAnAlarmThatEndedWhileTheReceiverWasDown`.

**Cost.** A stored field, and a commit for each alarm that begins during an outage.
