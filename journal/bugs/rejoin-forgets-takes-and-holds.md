# `hq rejoin` forgot what lines had taken, and their holds

**Symptom.** If the backup had a release as only passed, a line that had taken it since lost it as a fallback. A hold that only the lost plans had ended with no lift. A model found this by reading.

**Fix.** A take and a hold can only grow, so HQ keeps both for the releases that it lists too. We did not unite the whole lists. HQ may lack the other history's files, and a newer release from there
would become the line's head, which undoes the choice of HQ's history.

**Test.** `TestAPlantThatRejoinsKeepsWhatItHasTakenAndWhatIsHeld`, on the rules.
