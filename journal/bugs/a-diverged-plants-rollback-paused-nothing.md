# A diverged plant's rollback or hold reached no history, and paused no rollout

**Found by.** A model that tested the fixes of HQ's recovery, on real processes.

**How it showed.** A plant rolled a version back while it was cut off from an HQ that had lost a change. When it called, the rollout went on, and the history said nothing. A hold got no entry either. This was a regression.

**Cause.** HQ stored the plant's decisions along with its plan, and then took them as heard.

**Fix.** The plan brings only the decisions that HQ would otherwise pass over. A first try left all of them to be heard. That would lose the hold of a version that HQ does not know when the report arrives (`TestADivergedPlantsPlanBringsItsHoldOfALostVersion`).

**Test.** `TestWhatADivergedPlantDecidedWhileCutOffReachesTheHistory` failed before.

**Cost.** None. A hold that comes with the plan, as that of a lost version does, is a note in the history. The test of the first try checks that too.
