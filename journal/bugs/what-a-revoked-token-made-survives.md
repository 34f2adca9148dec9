# Tokens that a revoked admin had made outlived the finding of the revocation

**Found by** a model that read [the earlier fix](a-revoked-token-founded-hq-anew.md), which found a token by its entry's summary and time. Another showed four faults in it, on the rules:

- It ran for a copy of the log, and not for a plan.
- It missed a person's session.
- A thief who made a second token with the first, and revoked the first, kept the second.
- After a clock had stepped back, it revoked an admin's rightful successor.

**Cause.** A revocation that HQ found ended only the token itself. Nothing recorded which tokens that had made, or which came first, so the earlier fix guessed both from summaries and clocks, on one of three paths.

**The first fix.** An entry names the token that it has made, and a plan dates the revocation of an admin token. One function follows the chain for both. `TestWhatALostRevocationWouldHaveKeptFromBeingMadeIsRevoked` and `TestAClockThatStepsBackCostsNoAdminTheirNextToken` failed first.

**The fix's own bug.** A tester, also a model, had an admin repeat the replacement of her token that HQ had lost. The returning plant then revoked every admin token. A token that has replaced itself now keeps what it has made, and the history names those tokens (`TestAnAdminWhoRepeatsALostReplacementOfHerTokenKeepsTheNewOne`, which failed first). A thief who does the same leaves the same entries, and so keeps his until a person acts on that.

**And that fix's bug.** Another tester had a revoked admin do so beside a rightful one. The tokens are now spared only if no other admin is in force. `TestAThiefWhoReplacesAStolenTokenLosesTheNewOne`. [A thief could revoke those too](revoked-admin-revokes-every-other.md).

**Fix.** [One rule without clocks](../what-revoked-access-made.md) replaces all that. It also removes webhooks (`TestNoClockDecidesWhatARevokedTokenHasMade`), and follows what release 4 has recorded (`TestWhatARevokedTokenMadeUnderRelease4EndsToo`). Both failed first. That page shows why nothing can tell the only admin from a thief who acts just like her.

**Cost.** A few fields, which release 4 ignores. A revoked admin's other changes stay, and are in the history.
