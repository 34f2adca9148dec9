# A way back waits for an idle line that is not required

**Found by.** A model that tried to break a fix, and had written none of it.

**How it showed.** The required line had never left the old version, and its plant's other line was off. The wave waited for that plant's labels, also after `excuse`, and asked for nobody.

**Cause.** The plant answers in the place of such a required line if the wave changes any other line there, whether or not that can give labels.

**Fix.** The plant answers only for a line that is neither excused nor in maintenance. The gate, the estimate and the call for a person now read one `GateWaves`.

**Test.** `TestAWayBackWaitsForNoExcusedLineBesideARequiredOneThatNeverLeft`.

**Cost.** An excused line goes back on the other plants' labels. A line that is only idle still holds the wave until it runs or is excused, and a person is asked only after a day.
