# Old master images excused a plant from live labels

**Found by.** A reader of the manual and the journal, and a tester who then ran what it listed. Both were models that had written none of the code.

**How it showed.** A version was promoted with no label from a plant in which it missed today's parts. On another line the same images cleared two tripwires.

**Cause.** A plant whose lines had passed on references skipped the test of recall, and passed references cleared a trip.

**Fix.** References can stop a version, and never pass one. `onReferences` and the bets that needed no labels are gone.

**Test.** `TestTheNextWaveTakesAPlantThatHasPassed`, and the bench's rows with stale references. It was written with the fix, and not run without it; the
tester's script was the failing case.

**Cost.** References no longer shorten a rollout: every plant waits for its lab.
