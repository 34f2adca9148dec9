# A version that was tuned before a rollback brought its threshold back

**Found by.** A model that tested the operator's tools on real processes, and had written none of them.

**How it showed.** v2b changed one line's threshold of v2. The rollback of v2 cancelled it, and did not say that it has the same weights. Started again, it went to the whole fleet, where it was just v2.

**Cause.** HQ took any other tuning of rolled-back weights for a person's answer to that rollback. The answer named only versions in service.

**Fix.** Only a version that was published after the rollback counts as an answer, on the lines that had the withdrawn one. The rollback also names tunings that are not in service, and versions with those weights that have had a rollout.

**Test.** `TestAVersionThatWasTunedBeforeARollbackDoesNotUndoIt`.

**Cost.** To ship such a version everywhere, tune it again, with a reason.
