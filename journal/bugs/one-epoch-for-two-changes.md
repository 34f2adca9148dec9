# HQ gave one epoch to two acknowledged changes

**Found by.** A model that had written none of the code, and read the manual, the journal and the tests' history. It then showed this on real processes.

**How it showed.** After all of HQ came back from images, two rollouts began at epoch 7, and a stale `cancel --expect-epoch 7` exited 0.

**Cause.** The epoch leapt only on a sign of loss, or with a plant missing.

**Fix.** The first epoch after any opening leaps to the clock. We first let the opening itself leap. That gave every plant a new plan at each power cut, and tied an agent on an old disk to HQ's short history before its plant had started, so that `restore --from-plant` no longer made the plant whole. Three tests on processes failed on it, apart from those that compare epochs.

**Test.** `TestHQFromImagesGivesNoEpochTwice` and `TestTwoStartsFromOneImageShareNoEpochWhileTheClockIsBehind`.

**Cost.** None in availability. Epochs have 13 digits from the first change after a power cut at HQ.
