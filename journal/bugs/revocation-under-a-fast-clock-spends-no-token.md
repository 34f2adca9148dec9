# A node that was revoked under a fast clock returned with its own join token

**Found by** a model that tested the core, on real processes.

**Cause.** [The earlier fix](revoked-node-returns-as-its-own-spare.md) left out the tokens that had expired by the leader's clock at the revocation.

**Fix.** HQ's own check reads no clock. The plant's list leaves a token out only if it had also expired when eight later ones were made. With all tokens, the list would grow with the square of the replacements. `TestARevocationUnderAFastClockSpendsTheMachinesJoinToken` failed first.

**What failed.** At first one later token was enough. A tester, also a model, made the spare's token under the same wrong clock. The test now does so too.

**Cost.** Up to eight more hashes in the list for each revoked node. If a plant gets eight join tokens under the wrong clock, it admits the machine until HQ hears of it.
