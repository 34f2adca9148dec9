# A restore with the safe copies of the identity folders let revoked tokens back in

**Found by.** A model that read the manual for what it admits, and one that then ran each case on real processes.

**How it showed.** Ten seconds after the plant was current again, a revoked admin token made a token and rolled a version back.

**Cause.** Only the identity folders remembered HQ's own revoked tokens.

**Fix.** Plans carry the latest 100 of them, and of the people whose sessions were ended. A merge ends them again, also if it comes before the restore. Revoking one of HQ's tokens now begins an epoch. Writing the test showed a neighbour: if the backup and HQ had each revoked the other's last admin, a restore left none. The caller's token is now spared.

**Test.** `TestThePlantsKeepRevocationsForAnHQThatHasLostItsIdentityFolders` and `TestARestoreLeavesAnAdminWhenEachSideHasRevokedTheOthers`.

**Cost.** About 150 bytes of each plan for each revoked token. Until the first plant has called, such a token works.

**What was tried or weighed, and dropped.** Taking no token but the restorer's until a plant has called would keep the operator on call from a rollback. Short hashes alone would not do: an empty HQ usually merges before it is restored, and must then keep tokens that it does not know yet.
