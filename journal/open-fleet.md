# Open faults of rollouts and rollbacks

Each has a line in the README, and a test that is expected to fail. Models did all of this work, and ran the attempts in HQ's rules, not on processes.

| Fault | Why it stays |
|---|---|
| A node that is wrongly declared off goes on judging after `--wait` | No fix: a dead node and a cut-off one [send the same nothing](limits-of-rollbacks-and-two-people.md) |
| Whoever sets off a CI job can waive its gates | No fix: the job's request is [the same whoever caused it](limits-of-rollbacks-and-two-people.md) |
| A rightful spare of a plant on release 2 is revoked | No fix: such an agent sends [the same bytes](bugs/revoke-after-a-restore.md) for a spare from before the revocation, which must go |
| The watch withdraws a line's only version | [Built and dropped](limits-of-rollbacks-and-two-people.md): the line went on unmarked with a version that was proven worse |
| A version from the same folder outlives a rollback | [Built and dropped](limits-of-rollbacks-and-two-people.md): a decoder's rollback took the fleet off its fallback |
| Files stay in service if HQ has lost their version and its rollback | [Built and dropped](bugs/merge-keeps-withdrawn-files-under-another-name.md): it withdrew files that a person had brought back |
| A newer backup's fleet file beats a later one in a plant that never got it | [Built and dropped](bugs/newer-backup-undoes-a-merge.md): the plant lost the backup's tokens and promotions |
| A merge after many epochs undoes a new change if HQ's clock went back too | What [the fix](bugs/merge-after-many-epochs-undoes-a-change.md) leaves: neither marks nor times then show which side is later. A fix for tokens revived a revoked one, and was undone |
| A second restore revives the wait for revoked and retired nodes | What [a fix](bugs/rollback-forgets-a-retired-node-after-a-restore.md) leaves. A fix for it let a wait end too soon, and was undone |
| Before a plant has shown an HQ from snapshots that it is behind, `--wait` goes by the snapshots | [No fix](bugs/changes-before-hq-knows-it-is-behind.md) but to hold up every canary's rollback for any plant that is cut off |
| Such an HQ forgets a fleet file or a revocation that changes nothing | [Weighed, not built](bugs/changes-before-hq-knows-it-is-behind.md): every repeat would begin an epoch |
| A newer backup undoes the revocation of a replacement that an HQ from snapshots had forgotten | [Not attempted](bugs/changes-before-hq-knows-it-is-behind.md) |
| A returning plant's fleet-wide settings replace those of a file that changed nothing | [Built and dropped](bugs/unchanged-fleet-file-is-undone.md): a stale file hid `two_people` and a forgotten plant |
| A line that is listed again before its plant has called a restored HQ gets the backup's version | [Built and dropped](bugs/restore-forgets-a-retired-lines-versions.md): a property test failed |
| A line that a fleet file leaves out before its plant has called a restored HQ returns with the backup's version | [Built and undone](bugs/merge-drops-a-retired-lines-to.md): the merge took a rollback's `--to` from a retired line |
| A restore over an HQ that was behind drops a rollback's `--to` | [Built and undone](bugs/restore-applies-a-to-that-moved-nothing.md): it sent lines back for a `--to` that had moved none |
| A merge revokes a rightful spare of a node that had been replaced since the snapshots | [Built in part, and dropped](bugs/merge-revokes-a-rightful-spare.md). It is the price of a fix for a worse bug |
| A plant that has a missed version's files swaps in a later freeze | [Built and dropped](bugs/missed-version-is-taken-in-a-later-freeze.md): a cancel and a rollback then waited too |
| A new run includes a plant that has rolled the version back | [Mended only for a repeated file](bugs/repeated-file-starts-a-run-that-cannot-end.md) |
| A promotion drops the version of a node that the leader has never heard | [Not attempted](bugs/loading-node-loses-its-version-at-a-promotion.md), and found by reading |
| An often unheard line with a node that is off loses the version that it runs | What [the fix](bugs/unheard-line-loses-the-version-that-it-runs.md) leaves |
| A lagging line lets a rollout back begin in a freeze | [Not attempted](bugs/lagging-line-begins-a-way-back.md) |
| A rollback does not wait for a line that was added late in a rollout | Reported too late. [A small patch](bugs/added-line-is-not-awaited.md) mends the test, and was checked no further |
| The history does not tell a plant from a token of its name | [Not attempted](bugs/token-named-like-its-plant.md) |
| A promotion drops a good version that a heard line has yet to try | [Not attempted](bugs/promotion-drops-an-untried-version.md) |
| A refusing node is called silent in later rollbacks | [Not attempted](bugs/refusing-node-holds-later-rollbacks.md) |
| A plant's rollback spares a twin that was made with `--from` before it | Not attempted, and found by reading. HQ may hear of the rollback late, so it cannot tell such a twin from one that answers a false alarm |
| The file of a forgotten rollout exits 2 | Built and dropped, as below |

## The file of a forgotten rollout

We let `rollout start` succeed, and change nothing, if HQ may have forgotten the rollout and all lines of the file have the version. The test passed. From reading what a job does next, that only moves the failure:
`rollout wait` finds no rollout, and exits 2. The check by which a repeat fails if the version does not load on some line needs the rollout's record too, so the start would have reported success for such lines.
A made-up record would claim waves and evidence that HQ does not have. Today's message is true, and nothing is changed.
