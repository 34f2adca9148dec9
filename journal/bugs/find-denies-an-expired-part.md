# `plant find` said "no verdict" for a part whose records had expired

**Found by.** A model that tested the plants' data and the gate, on real processes.

**How it showed.** It exited 1, as for an id that was never judged.

**Cause.** Expired records were a gap only in a version's trace, and a search names no version.

**Fix.** A search that finds no record names the gap `expired` if any records have been dropped, also if those were all rejects.

**Test.** `TestAPartWhoseRecordsMayHaveExpiredIsNotDenied`, which failed before.

**Cost.** In a plant that is older than its retention, an unknown id gives exit 3 and never 1.

**Tried or weighed.** Naming the gap for parts that are found too would make every search exit 3.
