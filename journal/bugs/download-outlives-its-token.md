# A download went on after its token was revoked

**Found by.** A model that tested clients, connectors and access, on real processes.

**How it showed.** The token had 1 MB of a model when it was revoked, and got all 100.

**Cause.** It was authorized only at its start.

**Fix.** Models and backups are written through a writer that authorizes again whenever HQ's state has changed. A plant's traces were not changed.

**Test.** `TestADownloadEndsWithItsToken`.

**Cost.** A download also ends if its session expires on the way.
