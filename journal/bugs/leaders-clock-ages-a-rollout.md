# A leader's fast clock ended the gate's wait on a loss

**Found by.** A model that tested the core of release 4 anew, and had written none of it.

**How it showed.** A wave waited on a small loss. The leader's clock was set 8 hours ahead, and the wave passed within a second.

**Cause.** A rollout's age was the leader's wall clock less the time of its start. The gate heeds weak hints for six hours, and may relax after a week.

**Fix.** Leaders time the rollout on their steady clocks, and commit its age every half hour.

**Test.** `TestARolloutsAgeOutlivesItsLeaderAndIgnoresTheWallClock`.

**Cost.** A field in HQ's state, and two commits an hour for each rollout. A change of leader can prolong those periods by half an hour, and they start anew for a rollout that runs through the upgrade.
