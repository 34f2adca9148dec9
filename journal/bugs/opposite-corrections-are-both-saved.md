# Opposite corrections of one part were both saved if only one had a time

**Found by.** A model that tested the clients and connectors, and had written none of them. It was a lead, and the test showed it.

**How it showed.** The file was taken, and the later row replaced the earlier.

**Cause.** Rows clashed only within ten minutes of each other, and a missing time counted as the year 1.

**Fix.** A correction without a time clashes with any opposite one for its id.

**Test.** `TestOppositeCorrectionsClashIfOnlyOneHasATime`.

**Cost.** One more entry in memory for each correction.
