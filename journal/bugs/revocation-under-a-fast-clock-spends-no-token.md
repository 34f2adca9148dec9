# A node that was revoked under a fast clock returned with its own join token

**Found by** a model that tested the core, on real processes.

**Cause.** [The earlier fix](revoked-node-returns-as-its-own-spare.md) left out the tokens that had expired by the leader's clock at the revocation.

**Fix.** Neither HQ's own check nor the plant's list asks whether a token has expired. The list names each join token once, oldest first, and says for each revoked node how many of them it may know. `TestARevocationUnderAFastClockSpendsTheMachinesJoinToken` failed first.

**What failed.** A set of tokens for each node grows with the square of the replacements, so I left out those that had expired when a later one was made. A tester, also a model, made that one under the same wrong clock. Asking for eight later ones only moved the gap. The test now makes 20.

**Cost.** About 70 bytes in the list for each join token that is older than a node's revocation.
