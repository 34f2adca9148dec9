# In a carrier line's first laps, the queue shows another lap's picture

**Found by.** A model that tried to break a fix, and had written none of it.

**How it showed.** After three laps of 100 carriers, the page asked about the first lap and showed the third. Five of five cracks were saved as good.

**Cause.** The ledger takes laps for cameras until the fourth lap, or for ten minutes, so `showsMore` picks among laps. By the code, a challenge in that time takes them for cameras too.

**Fix.** None was tried. The form could send the `judged` of the view that it shows.

**Test.** `TestALapHasItsOwnPictureBeforeTheLedgerKnowsOfLaps` is expected to fail. It does not cover the challenge.
