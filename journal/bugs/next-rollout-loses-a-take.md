# The next rollout cost a line the version that it had just begun to serve

**Found by.** The checker of promises, a model that had written none of the code.

**How it showed.** A lone one-slot node served a late offer, and status showed that. The next rollout started 0.4 s later. The node then marked every verdict, and its next permitted stop loaded a version two releases back.

**Cause.** HQ looked for takes every 2 s, and only in each node's newest report. The new candidate ended the late offer, so the node's next report no longer said that it was invited.

**Fix.** The tracker keeps a take when a newer report replaces the one that showed it. HQ also commits the takes that it has heard before a wave begins, so the node never sees the offer end untaken.
The second alone misses a plant whose report arrives just after the start, as after a cut. The first alone leaves up to 2 s of marked verdicts, which remain in that case and for a start that expects an epoch.

**Test.** `TestALineTakesWhatItWasHeardToServeThoughTheNextRolloutEndsTheOffer`.
