# A version that killed the node at its boot did so for ever

**Found by.** A tester of the core, a model that had written none of the code.

**How it showed.** After a change such as a new driver, the node died at each of 41 starts, with a working version on its disk.

**Cause.** A version that had worked earned no strike on the way back.

**Fix.** The first load of a boot earns one. A single strike does not unseat the served version, and a load that succeeds clears those of loads that
were cut short, or two power cuts a year apart would add up. Neither a rollback nor a failed disk waits for the strike.

**Test.** `TestAVersionThatNowKillsItsNodeAtTheBootIsGivenUp`.

**Cost.** A boot waits for one more sync, 250 ms at most. Two power cuts in a row during the load put a node on its fallback, for a minute or until HQ
is heard.
