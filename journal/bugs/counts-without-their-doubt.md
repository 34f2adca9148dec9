# A new leader had a line's counts without its doubt

**Found by.** A model that tested the plants' data and the gate.

**How it showed.** In a Go test, a quarter of the agents called their counts complete before they had sent their references. It was not shown on processes.

**Cause.** References waited for a period of their own, to spare the leader.

**Fix.** An outcome that the leader may lack never waits. Only counts do.

**Test.** `TestAnOutcomeThatTheLeaderMayLackNeverWaits`.
