# Without `email_verified`, a revoked person kept their session under an earlier address

**Found by** a model that tested the clients, on real processes.

**Cause.** HQ looked for the account by the names in its history. Such a person is named by their subject, and the address is only what they claim.

**Fix.** A claimed address finds the account too, and its tokens. The other addresses that the account has claimed are not revoked, since they may be colleagues'. `TestAnUnverifiedAddressRevokesItsWholeAccountAndNoOther` failed first.

**Cost.** None.
