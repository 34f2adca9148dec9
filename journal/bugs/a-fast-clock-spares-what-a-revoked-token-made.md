# A revocation under a fast clock spares what the token makes after HQ has lost it

**Found by.** A model that tested [the fix for such tokens](what-a-revoked-token-made-survives.md), on real processes.

**How it showed.** An admin token was revoked while HQ's clock was two hours fast. HQ came back on old disks with the right time, without the only plant that had the revocation. The token's holder made another admin token. When the plant returned, the first was revoked again, and the second still worked.

**Cause.** HQ compared the wall clocks of two histories, so the new token seemed older than the revocation.

**Fix.** [HQ's runs give the order](../what-revoked-access-made.md), and no clock does.

**Test.** `TestALostRevocationUnderAFastClockEndsWhatTheTokenMadeSince`, `TestNoClockDecidesWhatARevokedTokenHasMade` and, for a slow clock, `TestARevocationSparesWhatALostHistoryHadMadeBeforeIt` failed first.

**Cost.** Where the runs give no order, HQ revokes the token. The first token or webhook after a start of HQ begins an epoch.
