# A plant on which the promoted version did not load showed `current`, and stopped trying

**Found by.** A model that tested the core, on real processes. [The mark of a missed promotion](excused-plant-changes-in-a-freeze.md) had caused it.

**How it showed.** v2 failed to load on all of a plant's lines, which were excused. At the promotion they turned from `load_failed` to `current`, on v1, and made no further try.

**Cause.** No node there served v2, so it was marked as missed. A node reported and kept only a missed version that had not failed, and HQ ended the wait only for a node that had the files.

**Fix.** The node goes on reporting the failure. HQ takes that as it does the files, and ends the wait in the plant's next window. From then on the line is like any other on which a version fails.

**Test.** `TestANodeStillReportsAFailureOnceItsPlantHasMissedThatVersion` and `TestAPlantOnWhichAMissedVersionHasFailedWaitsOnlyForItsWindow`, which failed first.

**Cost.** A later try can succeed outside a window, as on any line that has failed.
