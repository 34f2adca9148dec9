# Under an empty HQ, status blamed a change window that did not exist

**Found by.** A model that tested the fix for missed promotions, on real processes. That fix had caused it.

**How it showed.** A plant that had missed a promotion waited, rightly, since HQ may have forgotten a freeze. Status named only windows and freezes.

**Cause.** The node reports the wait, and does not know HQ's reason for it.

**Fix.** Its words name the empty HQ too.

**Test.** None: only words changed.

**Cost.** None.
