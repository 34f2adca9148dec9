# A version's history lacked the entry that ended it

**Found by.** A tester of the pages, a model that had written none of the code.

**How it showed.** A version that fell with its twin, or whose rollout was cancelled with its fallback, had no such entry in `kestrel history
VERSION`.

**Cause.** The search matched only the version that an entry is mainly about.

**Fix.** It also matches the entry's moves, and the entry that began the epoch of the version's withdrawal. Both were stored already, so old histories
are mended too.

**Test.** `TestAVersionsHistoryHasTheEntryThatEndedIt`, which failed first.
