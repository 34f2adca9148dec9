# A second sigmoid with `reject_below: 0.5` passed everything

**Found by.** A model that tested the clients and connectors, and had written none of them.

**How it showed.** 12 of 12 defects passed unmarked.

**Cause.** The lowest such score is exactly one half, which counted as reached.

**Fix.** Where the scores have a second sigmoid's range, that end does not count. The first fix looked only at `activation`, and a later tester put both sigmoids in the graph.

**Test.** `TestAThresholdThatNoScoreReachesIsRefusedWhateverBoundsTheScore`.

**Cost.** A sound model with that threshold is marked until its warm-up or a part gives a logit outside 0 to 1.
