# A waiver covered a hold that came after it

**Found by.** A model that tested the core, and had written none of it.

**How it showed.** A waived wave waited for a freeze to end, and its canary was held meanwhile. The next plant then got the blind version.

**Cause.** `Tracker.judge` waited for a later hold only in the last wave of a rollout without the comparison.

**Fix.** Every waived wave waits for a later hold, and calls a person. A second `advance` renews the waiver. Under `two_people`, a first person's request answers no later hold.

**Test.** `TestAHoldAfterAWaiverKeepsTheNextWaveBackUntilItsGiverWaivesAgain`.

**Cost.** More second waivers.

**Not taken.** A list of holds in the place of `WaivedAt`. Each hold has an epoch of its own, so the epoch says the same, and release 4 stores it already.
