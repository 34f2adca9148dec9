# A further pause hid the gate's, and a resume then overruled the gate unseen

**Found by.** A model that tested the operator's tools, on real processes.

**How it showed.** The gate paused a rollout for its false rejects. HQ then opened without a plant, and status gave only that as the reason. The routine resume accepted the false rejects for good.

**Cause.** Each pause replaced the reason of the one before, but the resume answered them all.

**Fix.** A pause by HQ's opening or by a plant's rollback adds its reason, once, behind those that stand.

**Test.** `TestAFurtherPauseHidesNoEarlierReason` failed before. The tester's script passes.

**Cost.** A longer line in status.
