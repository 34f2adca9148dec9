# A closed HQ and agents with expired certificates waited for each other

**Found by.** A tester of the core, a model that had written none of the code, on real processes.

**How it showed.** After a long stop and a power cut, HQ stayed closed and renewed nothing.

**Cause.** HQ opens only for agents that can call, and gave no certificate until it was open.

**Fix.** A closed HQ with a majority gives a certificate for a day to an agent that shows one of the cluster's which has expired, or is about to, unless it knows of a revocation. It logs nothing.

**Test.** `TestAClosedHQLetsAnAgentWithAnExpiredCertificateCall`.

**Cost.** None in availability. An empty HQ can give such a certificate to a revoked key, and refuses it once it has caught up.
