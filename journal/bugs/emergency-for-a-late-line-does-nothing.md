# An emergency start for a line that had missed the promotion did nothing

**Found by.** A model that tested the core, and had written none of it.

**How it showed.** In a freeze it answered "already done" and exited 0, while the line kept the old version.

**Cause.** A line that had the version as an offer did not count as lacking it.

**Fix.** It does for an emergency, and for a start with a new reason. A plain repeat still changes nothing, and says how to insist.

**Test.** `TestAnEmergencyReachesALineThatMissedThePromotion`.

**Cost.** An emergency that is repeated while such a line is still off starts a rollout that waits for it.
