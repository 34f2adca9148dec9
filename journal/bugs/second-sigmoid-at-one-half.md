# A second sigmoid with `reject_below: 0.5` passed everything

**Found by.** A model that tested the clients and connectors, and had written none of them.

**How it showed.** 12 of 12 defects passed unmarked.

**Cause.** The lowest such score is exactly one half, which counted as reached.

**Fix.** Where a sigmoid follows values from 0 to 1, that end does not count.

**Test.** `TestAThresholdThatNoScoreReachesIsRefusedWhateverBoundsTheScore`.

**Cost.** A sound model with that threshold is marked until its warm-up or a part gives a logit outside 0 to 1.
