# A merge revokes a rightful spare (open)

**Found by** a tester, a model, on processes. The attempt is a model's too.

**How it showed.** A node had been replaced since the snapshots. HQ was put back while the plant was cut off, and the node died again. It was revoked at HQ, and the plant admitted a spare. When the link returned, HQ revoked the spare.

**Cause.** The [fix that makes such a revocation end the forgotten replacement](changes-before-hq-knows-it-is-behind.md) bars the name, since the plan does not say which key holds it. A bar ends every spare that was admitted before the plant heard of it,
as it does after a restore. Before that fix the spare stood.

**Tried.** If the plant reports the spare before the merge, HQ could leave the name alone. We built that, and it passed in the rules. But in three runs of three on processes the merge came first, and the report does not say whether
the spare was admitted before or after the revocation. So it was dropped.

**Why the fix stays.** Without it, `machine revoke` exits 0 and a stolen machine stays trusted, with nothing to show for it. This bug also needs a spare in that same time, shows in the history and in status, marks its verdicts, and ends when the node is replaced again.

**Test.** `TestAMergeEndsNoSpareThatWasAdmittedAfterASecondRevocation` is expected to fail, in both orders.
