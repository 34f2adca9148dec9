# Plants that changed places lost their lines with several model names

**Found by.** A model that tested the core of release 4 anew, and had written none of it.

**How it showed.** p03 passed in shadow before p02. A running line of it was left out of its wave, took v2 after the promotion, and passed 190 of 190 defects.

**Cause.** `draft.admit` places the lines of both plants again, when HQ no longer knows which of them were running. So it parked each that no wave required.

**Fix.** A line that waits in the queue is never parked.

**Test.** `TestPlantsThatChangePlacesKeepTheirLinesWithSeveralNames`.

**Cost.** None.
