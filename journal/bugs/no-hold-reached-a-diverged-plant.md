# No hold reached a plant that had diverged

**Found by.** A model that read the code. It has been shown only in tests of the rules.

**How it showed.** HQ held a promoted version everywhere, and the plant went on with it, unmarked.

**Cause.** Only plans carried holds, and such a plant gets none.

**Fix.** HQ's answer lists the alarms that bear on the plant. Its agents issue them as the plant's own holds, for the releases that have those files. They skip one that the plant's history has lifted.

**Test.** `TestHQTellsADivergedPlantOfTheFleetsHold` and `TestADivergedPlantSetsAsideWhatHQHolds` fail with the fix taken out.

**Cost.** No lift reaches the plant before it rejoins, and its own hold then needs labels or a lift of its own. A field in the answer, which release 4 ignores.
