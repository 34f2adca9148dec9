# A twin was withdrawn with no webhook event

**Found by.** A model that tested the plants' data and the gate, in a Go test.

**How it showed.** A rollback of v2 withdrew v2-prod in mid-rollout, and the receiver heard only of v2.

**Cause.** An entry gave one event, for its own version.

**Fix.** It gives one for each version that it has withdrawn.

**Test.** `TestARestoreTellsWhatItsBackupHadNotToldAndWhatItPaused`, with three replicas and a receiver over HTTP in one process. It was not shown on separate processes.

**Cost.** None.
