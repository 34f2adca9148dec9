# A rollback that HQ answered with 422 withdrew the version for ever

**Found by.** A model that tested clients, connectors and access, on real processes.

**How it showed.** A script sent the body `null`. HQ answered 422, and a second later the version was withdrawn.

**Cause.** `anticipate` had a parser of its own, which took `null`. The API's schema then refused the request before any refusal could be recorded, and the leader decided the order.

**Fix.** That parser is gone. A replica runs the request through the API's own handler, which hands it to `issue` in the place of the log.

**Test.** `TestARollbackThatTheAPICannotReadLeavesNoOrder`.

**Cost.** A rollback's body is validated twice at the leader.

**What was tried or weighed, and dropped.** Recording a refusal after any 4xx races with the leader's decision on the order, which comes within 250 ms. And the replica that has the order need not be the one whose answer the client takes.
