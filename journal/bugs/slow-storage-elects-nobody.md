# On very slow storage HQ never elected a leader

**Found by.** A model that tested the core, on real processes.

**How it showed.** With syncs of 3 s, real replicas had no leader 90 s after the last one died.

**Cause.** An election was given up after at most 4.8 s, before a vote was on disk.

**Fix.** The wait goes on doubling, to over a minute.

**Test.** `TestAnElectionIsGivenTimeForTheSlowestDisks`, on the timer alone.

**Cost.** After eight failed elections in a row, the next try can be over a minute away. Hearing a leader resets that.
