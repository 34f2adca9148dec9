# A line that had yet to begin its wave served unwatched, and status did not say so

**Found by.** `TestSteering`, the random test that a model wrote for [these rules](../steering-at-random.md).

**How it showed.** A rollout was paused just as its wave began. The line had loaded the candidate in the place of its baseline. Its good version then went blind for 90 s with no alarm.

**Cause.** Status took every line of a serving wave to be accounted for by that rollout's gate.

**Fix.** It lists such a line while only its good version serves.

**Test.** `TestStatusListsALineThatHasYetToBeginItsServingWave`.

**Cost.** None.
