# One late message from a node kept acknowledged labels from their parts

**Found by.** A model that tested the core on real processes.

**How it showed.** Labels that were saved just as a node's cut of 20 s healed were never bound, and a later opposite label stood.

**Cause.** Each message dated its node's start anew, and the one that had been on its way made that 20 s too late. The label then got too small an uptime, so its part seemed to come after it.

**Fix.** An earlier start holds at once, and a later one only after ten messages in a row. A verdict also comes before a label if the agent's own uptime says so, which covers a late first message.

**Test.** `TestOnlyManyLateMessagesMoveTheStartOfARun` and `TestALabelFindsItsPartAlthoughTheNodesFirstMessageWasLate` fail with their half of the fix taken out. The tester's script and its control pass.

**Cost.** If a virtual machine's pause stops its boot clock, a mistyped label can go to a part that is judged up to that much later.
