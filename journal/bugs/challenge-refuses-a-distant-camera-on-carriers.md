# On carriers with a second camera 3 s on, a sound challenge is refused

**Found by.** A model that tried to break a fix, and had written none of it.

**How it showed.** The first camera rejected the bad part, and the second passed it. Each challenge exited 2, also after following its advice.

**Cause.** [A fix](challenge-takes-laps-for-cameras.md) counts the other parts' views over 2 s where ids come round, and the bad part's over 30 s.

**Fix.** None was tried. Undoing that fix would pass a miss, which is worse. The gaps between a carrier's verdicts might tell laps from cameras.

**Test.** `TestAChallengeOnCarriersAllowsForADistantCamera` is expected to fail.
