# On a line without pictures, an accepted alarm returned at a new agent

**Found by.** A model that tested the fixes on real processes.

**How it showed.** An alarm was accepted while one node was off. A new agent took it from that node when it came back.

**Cause.** [A node's word of the end](ended-alarm-returns-at-a-new-agent.md) counted only along with limits on pictures.

**Fix.** It counts without them: a repair, an acceptance, and an order to forget.

**Test.** `TestAnEndedAlarmDoesNotReturnOnALineWithoutLimits` failed before in all six cases. The tester's script and its control pass.

**Cost.** Unless the other agent's history comes first, such a line's next acceptance has the watch learn anew, as on lines with pictures.
