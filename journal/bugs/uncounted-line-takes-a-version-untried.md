# A line that had sent no counts took a version untried

**Symptom.** A plant without references was cut off for a whole rollout. On its return a line on which the version was blind served it for about 3 s, until the watch held it. A model that had written none of the code found this on real processes.

**Cause.** The gate asked for a line's own labels only once it had counts, so that a line which is switched off would stop no wave.

**Fix.** Such a line still stops no wave, but gets the hold that a slow line gets, when it would begin to serve. HQ leaves out the lines that could never clear it: those with no second slot, and those that go back.
It cannot know an unheard plant's release, so it lifts the hold if the agents turn out to run release 3. The hold calls nobody while the line is unheard, or a line that is not built yet would raise an alert a day after each rollout.

**Test.** `TestALineThatHasSentNoCountsWaitsForItsOwnLabels`.
