# A merge after many lost epochs revoked a new token, or undid a fleet file

**Found by** an owner of HQ's rules, a model, by reading. It was shown in the rules, not on processes.

**How it showed.** Snapshots put all of HQ back by over 32 epochs. A token that was made before any plant had called was revoked by the merge. So was a fleet file undone, if the lost epochs had one.

**Cause.** The plan's 32 marks did not reach back to the parting, so HQ took all of its own history for shared, and the plan for the later word on it.

**Fix.** A plan carries the latest time of any change in its history. A change at HQ with a later time cannot be among those, so the histories parted before it. This trusts no clock:
both sides are recorded values, and the largest of a set is no smaller than any of its members.

**A first try** counted only the issuing HQ's own entries. An empty HQ with a slow clock then dated a plant's whole past too early, and the restore after it revived a revoked token.
`TestNoClockDecidesWhereTwoHistoriesParted` caught that. The time now also covers every plan that HQ has merged.

**Weighed on paper, and dropped.**

| Way | Why not |
|---|---|
| The time of the plan's own epoch | A token that was made on a fast clock would count as made since, and its lost revocation would be undone. The test has that case |
| Whatever this leader has committed is new | A snapshot with memory keeps the leader |
| List a plant's revoked tokens in its plan | It leaves the fleet file, and grows for ever |

**Cost.** One pass over the history for each plan. If HQ's clock goes back with its snapshot, or was once far ahead, or the plan is an earlier release's, the merge decides as before, and says so in the history.

**Tests.** `TestAMergeAfterManyEpochsKeepsATokenThatWasMadeSince` and `TestAMergeAfterManyEpochsAndAFleetFileKeepsAFleetFileFromSince`. Both failed first.

**A further fix, undone.** Plans have since come to list their plant's latest revoked tokens. An owner, a model, let a merge keep any token that the plan lacks if that list is whole. A first try took every short list of release 3 for whole, and revived
a revoked token where an empty HQ had begun from a plan of release 2. The second also asked that the plant had never been merged, and the pinned test passed. A tester, a model, then showed on real processes that such a list can still lack a token:
a restore keys tokens by name, so a new token of the same name pushes the backup's revoked one out. After a third setback both agents took the revoked secret. A new token that is revoked shows in the history and is made again, while a revoked one that works shows nowhere, so the fix was undone.

The fleet file had no attempt. HQ's last file may be from before the snapshot or from after it, and the plan's later one looks the same in both runs. Only a plan with the mark of every fleet file could tell them apart.
