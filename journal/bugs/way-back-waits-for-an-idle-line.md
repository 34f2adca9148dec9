# A way back waits for an idle line that is not required

**Found by.** A model that tried to break a fix, and had written none of it.

**How it showed.** The required line had never left the old version, and its plant's other line was off. The wave waited for that plant's labels, also after `excuse`, and asked for nobody.

**Cause.** The plant answers in the place of such a required line if the wave changes any other line there, whether or not that can give labels.

**Fix.** None yet.

**Test.** `TestAWayBackWaitsForNoExcusedLineBesideARequiredOneThatNeverLeft` is expected to fail.

**Cost.** None.
