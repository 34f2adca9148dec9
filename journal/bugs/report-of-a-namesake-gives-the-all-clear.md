# The report on a lost namesake said that it had given no verdict

**Found by.** A model that tried to break a fix, and had written none of it. No release had it.

**How it showed.** After `rollback v2.HASH`, the report had none of 124 passes, and was not marked as incomplete.

**Cause.** The plant counts those verdicts under `v2`.

**Fix.** The report names such a plant as one without figures, and says that no node ran a version only if it knows that.

**Test.** `TestTheReportOfALostNamesakeGivesNoAllClear`.

**Cost.** Only a trace in that plant counts those parts.
