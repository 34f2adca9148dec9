# A line that was added while the promotion waited served untried

**Found by.** A model that tried the fixes of the gate on real processes, and had written none of them.

**How it showed.** The last wave had passed, and the promotion waited for another plant's window. A new line in a finished plant served the candidate at once, and passed 39 of 39 defects.

**Cause.** Only a wave's passing held lines, and none came before that window.

**Fix.** The change that adds such a line holds it.

**Test.** `TestALineThatIsAddedToAPlantWhichHasFinishedIsHeld`.

**Cost.** It waits for about ten labelled defects.
