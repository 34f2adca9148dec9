# A thief keeps his token if the stolen one is revoked again before HQ finds the first revocation

**Found by.** A model that tried to break a fix, and had written none of it.

**How it showed.** HQ lost its disks, and a cut-off plant its data folders. A revoked admin made a token and a webhook, and her token was revoked again. Both stayed when the plant returned.

**Cause.** HQ's new list names the same hash, so the plant drops the lost history's list before it has shown it.

**Fix.** None yet. A list could cover another only once HQ has seen that one.

**Test.** `TestASecondRevocationOfATokenLeavesTheProofOfTheLostOne` is expected to fail.

**Cost.** None.
