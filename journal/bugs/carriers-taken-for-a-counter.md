# A line of carriers takes no labels once its parts get more views (open)

**Found by.** A model that tested the clients, on real processes.

**How it showed.** 45 carriers, each resting over ten minutes. With one view a part, all labels were saved. With four, all were refused, lap after lap, as if the ids had not rested.

**Cause.** `Laps` learns a line's usual number of views, and forgets its excess, only at a new id. Such a line has none after its first lap. From reading, the excess never fades either,
so 30 stray parts over months do the same.

**Tried, and undone.** Resetting at a reused id too. A fast counter's ids have rested as well after every break, so it was trusted again:
in `TestAFastCounterIsFoundOutWithinFourLapsAndStaysKnown` the next shift's second lap had 0 overruns, where all 256 are. Its labels would count for other parts, which can pass a bad
version, while a refused label is named to its sender. See [the earlier attempts](guess-at-a-parts-views.md).

**Test.** `TestALineOfCarriersTakesItsLabelsAfterGainingCameras` is expected to fail. With three views in place of four, its label is taken.
