# A node that was revoked under a fast clock returned with its own join token

**Found by** a model that tested the core, on real processes.

**Cause.** [The earlier fix](revoked-node-returns-as-its-own-spare.md) left out the tokens that had expired by the leader's clock at the revocation.

**Fix.** HQ's own check reads no clock. The plant's list leaves a token out only if it had also expired when a later one was made. With all tokens, the list would grow with the square of the replacements. `TestARevocationUnderAFastClockSpendsTheMachinesJoinToken` failed first.

**Cost.** About one more hash in the list for each revoked node. If both readings were wrong, the plant admits the machine until HQ hears of it.
