# Beside a release 4 agent, a second look is saved on another lap than the one shown

**Found by.** A model that tried to break a fix, and had written none of it.

**How it showed.** After three laps of 100 carriers, the upgraded agent's page showed five cracks of the second lap for a second look, and saved those on the first. Once the ledger knew of the laps, the cracks asked for second looks again, with no picture. The gate's counts were the same as with both agents upgraded. The finder also saw twice that a label on one lap released the other laps' images, which no test shows.

**Cause.** The release 4 agent collected the pictures, and records no `View`. The page then names the part's first view, as it did before [the fix](first-laps-count-as-cameras.md).

**Fix.** None was tried. The page could show no picture for a part with several views if it does not know which it has. That would also take the pictures from lines with several cameras.

**Test.** `TestAPictureThatRelease4CollectedIsOfTheLapThatGetsTheLabel` is expected to fail.

**Cost.** None.
