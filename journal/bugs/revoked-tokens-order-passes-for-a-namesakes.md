# A revoked token's stop order passed for its namesake's

**Found by** a model that tested HQ, from reading. It was shown on the rules, and not on processes.

**How it showed.** HQ had lost a token, given its name again, and then learned that the first was revoked. A replica that still had the lost history issued an order for the first, and the leader withdrew the version.

**Cause.** An order named its token only by name.

**Fix.** It also says when the token was made. Its hash would go to every node. `TestARevokedTokensOrderDoesNotPassForItsNamesakes` failed first.

**Cost.** A field in orders, which release 4 ignores. An order of a token whose record HQ has lost altogether still stands, since it only rolls back.
