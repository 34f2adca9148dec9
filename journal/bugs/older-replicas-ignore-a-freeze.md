# Replicas that went back to an older release ignored a freeze and `two_people`

**Found by.** A model that tested the operator's tools, on real processes.

**How it showed.** In a freeze a candidate gave 149 verdicts, and its starter waived its gate alone.

**Cause.** Those were new fields under an old format number.

**Fix.** The log's file now has format 2, which older releases refuse. It never travels, and each boot writes it anew.

**Test.** `TestALogIsWrittenInAFormatThatOlderReleasesRefuse`.

**Cost.** A replica can go back only on an empty data folder.

**What was tried or weighed, and dropped.** A new format for changes or snapshots would stop the replicas that have yet to be upgraded.
