# A bad certificate for the pages kept all of HQ down

**Found by.** A model that tested clients, connectors and access, on real processes.

**How it showed.** After a failed renewal and a restart, no replica ran.

**Cause.** The first reading of the pair, and the opening of the port, returned their errors into the replica's group.

**Fix.** Both are logged. Handshakes fail until the pair is sound, and the port is tried again every 5 s.

**Test.** `TestAPagesPortThatCannotServeEndsNoReplica`.

**Cost.** A typing mistake in `pages` now shows in the log and the browser, and no longer in a failed start.
