# After a restore, `rollback --wait` passed over a retired plant that still judged

**Found by.** A model that tested the operator's tools, on real processes.

**How it showed.** A plant's nodes had been replaced since the backup. Before their next check-in, the plant was cut off and retired. `rollback --wait` exited 0, and named nobody, while those nodes judged with the version.

**Cause.** HQ looked for retired nodes among its keys in force, and had only their predecessors' revoked ones.

**Fix.** A node that leaves the fleet file after HQ has lost a part of its history counts whatever HQ knows of its key, until its plant has the plan or a person revokes the name. `machine revoke` now takes such a name.

**Test.** `TestARollbackWaitsForARetiredNodeWhoseKeyHQHasForgotten`, which fails without the fix.

**Cost.** Once HQ has been restored, retiring a plant that was never built makes rollbacks wait until its nodes' names are revoked. The wait says so. Nodes that left before the restore do not count, or every plant that was ever closed would come back.

**Second look.** A model that tested this fix on real processes showed that a second restore ended the wait, since HQ went by its last leap. It now keeps the first one too. The test has that step, which failed first.

**What it leaves.** A further tester, a model, showed that a second restore makes rollbacks wait for nodes that were revoked just before their retirement. Such a revocation is good if it came after the leap
before the retirement, but HQ keeps only the first leap and the last. Keeping more was not built. The wait names its remedy, and the false exit 0 was worse, so the fix stays
(`TestASecondRestoreRevivesNoNodeThatWasRevokedAndThenRetired`, expected to fail).

**A fix for that, undone.** An owner, a model, took a history with no gap in its epochs between the revocation and the retirement for proof that nothing was lost there. A tester, a model, showed on real processes that snapshots leave no gap: the epochs go on,
and the leap comes only when a plant calls, which can be after the retirement. `rollback --wait` then exited 0, and named nobody, while two spares that HQ had forgotten judged with the version. To doubt also wherever the last parting lies between the two would mend that run, but not one
with a further restore, since HQ keeps only the last parting. A needless wait is the lesser harm.

**Third look.** The same run exited 0 with or without that fix if HQ had never been restored before: the retirement was then from before HQ's first leap, and raised no doubt. It now counts from where the histories first parted.
`TestARetirementBeforeAnyPlantHasCalledLeavesForgottenSparesInDoubt` failed first. Until a plant has called, [HQ cannot know](changes-before-hq-knows-it-is-behind.md).
