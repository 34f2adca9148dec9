# A threshold above a clamped score passed everything

**Found by.** A model that tested the clients, and had written none of them.

**How it showed.** An export that clamps its score to 1 was published with a threshold of 1.5, and passed 20 of 20 parts with the highest score.

**Cause.** The check knew the ranges of three operators, and lost even those behind a `Concat`, a `TopK` or a function.

**Fix.** [Interval arithmetic](../models-that-cannot-reject.md) bounds the output.

**Test.** `TestAThresholdThatNoScoreReachesIsRefusedWhateverBoundsTheScore`.

**Cost.** A version in service that turns a class off with such a threshold, and not with `never`, now marks its verdicts.
