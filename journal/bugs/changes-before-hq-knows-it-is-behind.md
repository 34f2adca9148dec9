# Rollbacks and revocations at an HQ from snapshots went by the snapshots for good

**Found by** a model that tested the operator's tools on real processes. The fixes are a model's too.

**How it showed.** All of HQ came back from snapshots, and took a command before any plant had called.

- The snapshots had v2 in its first wave, and it had since been promoted. `rollback v2 --wait` exited 0 while a cut-off plant judged with it, and so did a repeat after another plant's merge.
- A node had been replaced since the snapshots. `machine revoke` ended its predecessor's key, and the machine stayed trusted.

**Cause.** HQ doubts its own records only once it knows that it has lost some. When it learned that, it did not look again at what it had decided meanwhile.

**Fix.** The merge that shows HQ that it is behind treats the commands since the parting as if they were given now. Rollbacks await every line. A revoked name is barred when its plant's plan shows that the lost history had ended the same key, so that another may hold it. A name is left alone if its replacement has enrolled with a token since.
So is one whose revocation is older than the plan's latest change: HQ may have gone back twice, and the machine under that name be the rightful replacement.

**Tests.** `TestARollbackFromBeforeHQKnewThatItWasBehindAwaitsEveryLine` and `TestARevocationFromBeforeHQKnewThatItWasBehindEndsTheForgottenKey` failed first. `TestAMergeEndsNoReplacementOfARevokedMachine` guards the other side.
The tester's scripts pass on processes, but for the first wait with snapshots from before the rollout.

**Cost.** For a barred name, a join token from between the revocation and the merge no longer works, and a spare that the plant admitted meanwhile is revoked, as after a restore. The history says so.

**Second look.** The first fix barred every name that had been revoked since the parting. A tester, a model, showed on processes that this revoked the rightful spare of a dead node which had never been replaced before, so its line missed a rollback.
The bar now needs the plan's evidence. `TestAMergeEndsNoSpareForAMachineThatTheLostHistoryHadNotReplaced` failed first.

**Third look.** The same tester showed two more false exits of 0 on processes, which the fix had missed. If an identity folder had made HQ leap before any plant called, no merge doubted the rollback. Every merge now doubts those from before the last leap that its plan lacks
(`TestAMergeDoubtsARollbackThatTheLostHistoryLacksWhoeverHasLeapt`). And only a restore allowed for any version having served in the lost history, so after snapshots a rollback passed over a plant that was retired before it. Every leap now does
(`TestAfterSnapshotsAnyVersionMayHaveServedOnANodeThatIsRetiredLater`). Both tests failed first.

## What stays open

**A wait that ends before the merge.** A plain restart of HQ with a plant cut off gives HQ the same disks and messages. To be right after snapshots, every canary's rollback would have to await every plant.
`TestARollbackAwaitsAForgottenRolloutBeforeAnyPlantHasCalled` is expected to fail.

**A command that changes nothing by the snapshots** leaves no record for the merge to find. Recording each would make every repeat begin an epoch, where the manual promises that it changes nothing, and a repeated revocation would void the replacement's join token.
That was weighed, and not built. `TestAFleetFileThatChangesNothingStandsBeforeAnyPlantHasCalled` and `TestRevokingANameAgainEndsAForgottenKeyBeforeAnyPlantHasCalled` are expected to fail.

**A newer backup that is restored before the plant has called** brings the replacement back as trusted, which `machine list` shows. The same tester showed that on processes. It was not attempted, since the fix for merges had just ended a working machine.
`TestARevocationAtAnHQFromSnapshotsOutlivesARestoreOfANewerBackup` is expected to fail.
