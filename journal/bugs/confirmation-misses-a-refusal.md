# The confirmation said that a line would fall back, and the line refused

**Found by.** A tester of the pages, a model that had written none of the code.

**How it showed.** On a line of two one-slot nodes with one dead, both rooms promised the fallback, and the live node went on judging with the
withdrawn version.

**Cause.** The forecast counted the roster's mates, dead or alive.

**Fix.** For a node that is heard it counts only mates that are heard, or that a new leader has yet to hear.

**Test.** `TestControlRoomForeseesARefusedSwapAndStopsALineOnlyForTheSwapThatItShowed`, in a browser. It failed on the code before the fix.

**Cost.** For the seconds until a dead node counts as silent, the forecast is still wrong.
