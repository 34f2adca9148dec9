# Where ids came round, a challenge passed although the bad part had passed its last run

**Found by.** A model that tested the clients and connectors, and had written none of them.

**How it showed.** On 100 carriers with one camera, a part was rejected, and passed 11 s later. The challenge exited 0.

**Cause.** The line's usual number of views was counted over six minutes, so each lap counted as a camera.

**Fix.** It is counted in each id's last run, as for the challenge's own part. A run lasts 2 s where the ledger has found that ids come round.

**Test.** `TestAChallengePassesOnNoVerdictThatMayBeAnEarlierRuns`.

**Cost.** On such a line, a challenge is refused if a station over 2 s further on passes the bad part. Give each station its own model name.
