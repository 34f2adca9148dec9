# A revoked admin who revoked every other admin kept a token

**Found by.** A model that read [the fix for a last admin](what-a-revoked-token-made-survives.md). Another showed it on the rules.

**How it showed.** HQ lost a revocation. The token's holder made a new token, and revoked the old one and the rightful admin's. When HQ found the revocation, it spared his as the last admin's. Two rightful admins who both repeated a lost replacement fared worse: one lost her token.

**Cause.** The exception counted the admins that were in force, whoever had revoked the rest, and it asked for one token at a time.

**Fix.** An admin whom only the revoked access has revoked still counts. A token records whether somebody other than its holder has revoked it, and such a one is never spared. The question is asked once, for all tokens. [The rule](../what-revoked-access-made.md)

**Test.** `TestARevokedAdminWhoRevokesEveryOtherKeepsNoToken`, `TestARevokedAdminDoesNotPassForTheLastOneWhenTheOthersHaveNewTokens` and `TestAdminsWhoAllRepeatALostReplacementKeepTheirTokens` failed first.

**Cost.** No revocation is undone, so the admins whom he has revoked need `hq admin-token`. The history says so.
