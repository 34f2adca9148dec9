# A restore revived a leaver's admin token, and locked the operator out

**Found by** a model that tested the operator's tools on real processes. The fix is a model's too.

**How it showed.** The first token had long been revoked. After the backup, its only admin left and another took over. HQ lost its disks, and was restored with the first token
before a plant had called. The leaver's token was then the only one that worked.

**Cause.** `RestoreOver` asked whether the backup has another admin before it repeated the revocations that the identity folder knows. So the caller's token stayed revoked,
and the leaver's was spared as the last.

**Fix.** That question now counts those revocations. The caller's token is spared, and the restore says so.

**Test.** `TestARestoreSparesTheCallersTokenAndNotOneThatWasRevokedSinceTheBackup` failed first. The tester's script passes on processes.

**Cost.** None known.

## Still open: the safe copies

With the safe copies of the identity folders, the restore cannot know of the revocation. The first plant's merge does, and spares the leaver's token as the last admin's.
That still shows on processes, and does not if a plant calls before the restore. `TestAMergeEndsTheBackupsOnlyAdminTokenAfterARestoreWithTheSafeCopies` is expected to fail.

Three fixes were weighed, and none was built:

- **The merge ends the last admin token too.** Then nobody may be able to roll back.
- **The merge brings back the restorer's token in its place.** A revoked token would return with nobody present, whenever a plant calls. An operator who has gone on with the
  backup's token, as after a plain rotation, would be locked out at that moment.
- **The restorer's token stays in force until a plant has called.** Each restore to empty disks would then revive the first token, also where the backup's admins are all in order.
