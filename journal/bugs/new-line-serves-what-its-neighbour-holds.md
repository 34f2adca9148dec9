# A new line served the version that was held on its neighbour

**Found by.** A model that tested the core, and had written none of it.

**How it showed.** `fleet apply` said that it would serve v1. A second later it took v2 with no shadow, and passed 315 of 315 defects.

**Cause.** It inherited the neighbour's releases, and not that line's holds.

**Fix.** What the neighbour holds or has not taken is untried on the new line, which is held until its own labels clear it. The answer names the offer.

**Test.** `TestANewLineWaitsForItsOwnLabelsOnWhatItsNeighbourHolds`. `TestANewLineStartsOnTheHeadOfMostOfItsNeighbours` expected the offer at once, and now expects it when the line runs.

**Cost.** The new line needs about ten labelled defects first.
