# A revoked admin token worked again when HQ's data folders went back

**Found by.** A model that tested the operator's tools, on real processes.

**How it showed.** The token made another, and withdrew the fleet's version, although every identity folder had the revocation.

**Cause.** The identity folder was asked only without a majority, and its revocations were repeated only in a restore or a merge.

**Fix.** `authenticate` always asks it, so `authorizeStale` is gone. The leader revokes again what its folder knows and its state lacks, so that `token list` is true.

**Test.** `TestOldDataFoldersLetNobodyBackIn`.

**Cost.** None seen.
