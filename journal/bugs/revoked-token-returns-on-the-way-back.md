# A revoked token worked again when agents went back to release 4

**Found by** a model that tested the list of revocations, on real processes. A diverged plant refused a revoked token. Its agents restarted on release 4 with the link down, and the token could roll a version back.

**Cause.** Commit 61eedd3f moved such tokens to the identity folder, where release 4 does not look, and no longer saved them beside the plan.

**Fix.** An agent saves them in both places. `TestATokenThatIsRevokedWithoutAPlanIsSavedBesideThePlanThatListsIt`.

**Cost.** One more write for such a revocation.
