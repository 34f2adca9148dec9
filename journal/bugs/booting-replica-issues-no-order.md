# After a power cut with one machine dead, no rollback took effect

**Found by.** A model that read the manual for what it admits, and one that then ran each case on real processes.

**How it showed.** Two of three replicas ran and waited for the third. `rollback` exited 1, and the line served the version 30 s later.

**Cause.** A booting replica issued no order, because its disk might lack a refusal on which it had given its word. That word existed to spare a refused rollback an epoch.

**Fix.** The word is gone, with its call between replicas and five mutants. Every refusal of a plain rollback is recorded under a new epoch, which voids any order from an older state, so any replica may issue one. A booting one checks the token against its identity folder.

**Test.** `TestAReplicaThatWaitsToBootIssuesAnOrderThatIsDecidedLater` and `TestEachRefusalOfAPlainRollbackIsRecordedOnce`. The simulation still hands a late copy to a replica that has restarted on an old disk.

**Cost.** Each refused plain rollback costs an epoch and a line of history. Before, it did so only if a replica was silent or had restarted since the version was published.

**What was tried or weighed, and dropped.** Keeping the word, and only letting a booting replica issue, was rejected on reading the simulation: it delivers a late copy to a replica that has lost the refusal, and that order would have withdrawn the version after exit 1.

**Second look.** A model that tested this fix on real processes found that the fix had caused a bug: a revoked token suspended a version through a booting replica, although another within reach knew of the revocation. Such a replica now asks its peers first, which takes up to a second if one is silent (`TestAReplicaThatWaitsToBootAsksItsPeersBeforeItIssuesAnOrder`).
