# After an `--initial` of its version, a rollout held no line for its own labels

**Found by.** `TestSteering`, the random test that a model wrote for [these rules](../steering-at-random.md).

**How it showed.** A new line got v2 during v2's rollout. The next wave's lines then served it at once, with no shadow and no label.

**Cause.** `unshadowed` read the rollout's `SentBack`, which is about any of its lines, as if it were about each.

**Fix.** It goes by the line's own place.

**Test.** `TestALineThatHadNoShadowIsHeldAlthoughAnotherReliesOnTheVersion`.

**Cost.** Those lines wait for about ten labelled defects, as in any rollout.
