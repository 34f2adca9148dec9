# A change was made twice if its Idempotency-Key was not UTF-8

**Found by.** A model that tested clients, connectors and access, on real processes.

**How it showed.** A key with a Latin-1 letter resumed a rollout, and its repeat undid a later pause.

**Cause.** JSON replaced the byte on the way into the log, so the repeat never matched.

**Fix.** Such a key gets 400.

**Test.** `TestARequestIDThatIsNotUTF8IsRefused`.

**Cost.** A client that sends such keys must change them.
