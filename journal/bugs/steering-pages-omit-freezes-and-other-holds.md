# Approve, Waive and Lift promised what a freeze or another hold prevented

**Found by** a model that followed a tester's lead. The first half was seen in a browser, and the second read.

**How it showed.** In a freeze, those pages said that the version would go to the next wave, or give verdicts again. The page that lifts the fleet's hold said so too, although a plant's own hold stays.

**Cause.** Their text was fixed.

**Fix.** They name the freeze, and Lift shows what the command would answer. `TestEveryPageThatSteersOrShowsAHeldVersionNamesItsHold` and `TestThePageThatLiftsTheFleetsHoldSaysWhichHoldsStay`.

**Cost.** None.
