# A restored ledger made a trace exit 0 with none of its parts

**Found by.** A model that tested the operator's tools, on real processes.

**How it showed.** Both agents were replaced, and over one retention later the backup was copied over one's `ledger`, as the manual said. A trace of a version whose
records the new agents had expired exited 3 before, and afterwards 0, without any of its 153 passes.

**Cause.** The backup's history replaced the agent's, which alone knew what had expired. The index stayed, and still vouched for those blocks. It was rebuilt only if the backup's
files had lower numbers than the agent's.

**Fix.** A history has a random name, and the index's checkpoint repeats it. An index that names another history is rebuilt. One that names none is from an earlier release, and is kept.
The manual now also says to remove the index, which covers an agent that still runs release 2, and an agent's own backup, whose history has the same name. Such a backup is otherwise
noticed by its earlier files, so not if it has no records at all (from reading).

Keeping a copy of the gaps in the checkpoint would have spared the rebuild, but after a crash that copy is up to a minute old. It was not built.

**Test.** `TestABackupsHistoryHidesNoRecordsThatHaveExpiredSince`, which failed first, and `TestAHistoryWithoutANameKeepsItsIndex`.

**Cost.** A rebuild after such a restore, which starts the retention again. A new optional field in the history and in the checkpoint.
