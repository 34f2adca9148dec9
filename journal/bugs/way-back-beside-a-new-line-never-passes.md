# A way back never passed in a plant that had gained a line

**Found by.** `TestSteering`, the random test that a model wrote for [these rules](../steering-at-random.md).

**How it showed.** The wave said for ever that the plant had no part with a second opinion.

**Cause.** Since each line has its own `Unwatched`, a plant with one line that did not go back sent the others' parts without their second opinions.

**Fix.** A wave's tallies keep them. My first fix kept them after the promotion too, which `TestHQsWatchGetsNoLossFromALineWithoutAComparison` caught.

**Test.** `TestALineThatGoesBackIsComparedInItsWaveBesideOneThatDoesNot`.

**Cost.** None.
