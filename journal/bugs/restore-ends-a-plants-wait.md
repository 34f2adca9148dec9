# A restore let a plant change its model in a freeze

**Found by** a model that tested the operator's tools on real processes. The fix is a model's too.

**How it showed.** After the backup, v3 was rolled back, a cut-off plant missed v4's promotion, and the fleet was frozen. After `hq restore --replace`, the plant swapped to v4 as soon as it returned.
The tester suspected the same of a merge, and a Go test showed it there, after snapshots and after a restore to empty disks.

**Cause.** Both take the old rollback and the plant's lines in one change. `endWaits` looked at the state before it, in which the plant served v3, and took the rollback for one of the version that the plant waits on.

**Fix.** A rollback or a cancel ends a wait only if HQ had that wait before the change. The answer also said that the plant "stays on v4": it now names the newest version that the plant does not wait for.

**Tests.** `TestARollbackThatHQLearnsAgainEndsNoLaterWait` and `TestAMergeDoesNotSayThatAPlantIsOnTheVersionThatItWaitsFor` failed first. `TestARollbackThatHQLearnsAgainEndsTheWaitThatItHadEnded` guards the other side.
The tester's script passes on processes. The merge ran only in Go tests.

**Cost.** None known. A mark holds up no rollback, since a node's way back does not wait for it.

**Second look.** A tester of the fix, a model, showed an older fault on real processes, once with the fix and once without. A restored HQ that has forgotten a plant's wait takes a `rollback --to` the missed version. The merge then copies the plant's list over it, with the mark,
so the plant leaves the withdrawn version for an older one, and waits. A later owner, a model, fixed it. If a plan still lists the version that the line waits on, it has missed that version's rollback, so the merge drops the mark
of the version that the rollback names. `TestAMergeBringsNoWaitForTheVersionThatARollbackHasNamedSince` failed first. The fix ran only in Go tests. A rollback without `--to` leaves the wait: its answer had not said that the plant may move forward in a freeze.
