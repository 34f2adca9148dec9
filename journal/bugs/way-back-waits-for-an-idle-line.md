# A way back waits for an idle line that is not required

**Found by.** A model that tried to break a fix, and had written none of it.

**How it showed.** The required line had never left the old version, and its plant's other line was off. The wave waited for that plant's labels, also after `excuse`, and asked for nobody.

**Cause.** The plant answers in the place of such a required line if the wave changes any other line there, whether or not that can give labels.

**Fix.** None yet. One attempt made `GateWaves` and `gateWaves` one function, in which a plant answers only for a line that is neither excused nor in maintenance. The expected failure ended, and the tracker's other tests named for a way back passed. It came too late to be tried on real processes, and was not adopted. An idle line that nobody excuses would still have held the wave.

**Test.** `TestAWayBackWaitsForNoExcusedLineBesideARequiredOneThatNeverLeft` is expected to fail.

**Cost.** None.
