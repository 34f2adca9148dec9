# During an upgrade, a freeze or `two_people` was acknowledged and then ignored

**Found by.** A model that read the changelog. It was not shown on separate processes.

**How it showed.** A replica of release 1 that became leader would have ignored both.

**Cause.** Nothing asked what the other replicas run.

**Fix.** The leader asks each with a call that release 1 answers with 404, and refuses the setting while one does. A silent replica blocks nothing.

**Test.** `TestAFreezeIsRefusedWhileAReplicaWouldIgnoreIt`, with a stand-in for the old replica.

**Cost.** A freeze takes a second longer while a replica is silent. One of release 1 that is down at that moment still goes unnoticed.
