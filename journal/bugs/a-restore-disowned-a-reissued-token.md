# A restore dropped what an admin had made with her reissued token

**Found by.** A model that tested the fixes of HQ's recovery, on real processes.

**How it showed.** Both histories had a token of one name. `restore --replace` dropped the version, token and webhook that HQ's had made, as made without the right.

**Cause.** Any token that the restored state lacked counted as revoked, also one that was dropped only for its name.

**Fix.** The restore notes which tokens lose only their names, and keeps what they made.

**Test.** `TestARestoreKeepsWhatATokenHasMadeThatLosesOnlyItsName` failed before.

**Cost.** None.
