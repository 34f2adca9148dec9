# A revocation under a fast clock spares what the token makes after HQ has lost it

**Found by.** A model that tested [the fix for such tokens](what-a-revoked-token-made-survives.md), on real processes.

**How it showed.** An admin token was revoked while HQ's clock was two hours fast. HQ came back on old disks with the right time, without the only plant that had the revocation. The token's holder made another admin token. When the plant returned, the first was revoked again, and the second still worked.

**Cause.** `revokeMadeSince` compares the wall clocks of two histories, so the new token seems older than the revocation.

**Fix.** None yet, and none was tried.

**Test.** `TestALostRevocationUnderAFastClockEndsWhatTheTokenMadeSince` is expected to fail. It first checks that the token is revoked if the clock was right.
