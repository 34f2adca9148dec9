# A passing wait hid a failed load from `rollback --to`

**Found by.** A model, when `TestLineThatCannotLoadAPromotedVersionIsNamed` failed once. The test was then made to wait for the moment to pass.

**How it showed.** Just after a new epoch, HQ did not know that a line could not load its newest version. By reading, `rollback --to` then leaves
that line on the withdrawn version until the command is repeated.

**Cause.** HQ read the failure from the node's cause, and a node has only one. While it waited for a copy of its plan, it gave that. The same
happened during each new try at the load, which is the longer window with a real model.

**Fix.** A report names the version that the node needs and has failed on in a field of its own, `FailedOn`. The test's wait is gone again.

**Test.** `TestAReportNamesAFailedVersionWhateverTheNodeWaitsFor` and `TestALineIsStuckAlsoWhileItsNodesWaitForSomethingElse`, written with the fix.

**Cost.** A field in the reports of such nodes. A node or agent of release 2 sends none, so the cause still counts too.

**Weighed, and not built.** Ranking `load_failed` above the other causes is shorter. But the gate cancels on that cause, so a rollout that is
started again would be cancelled in the middle of the try that might succeed.
