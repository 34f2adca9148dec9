# HQ's page said "Nothing was changed" of a rollback that had taken effect

**Found by.** A model that tested the clients, on real processes and in Chromium.

**How it showed.** With two replicas dead, the answer to a rollback had that heading, above the true text. The line left the version at once, and it was withdrawn when the replicas returned. The same held for any form whose outcome was unknown.

**Cause.** The client learned that a request was sent from the trace of its connection. The pages call their replica in the same process, with none, so a 504 counted as never sent.

**Fix.** A request that has an answer was sent.

**Test.** `TestAReplicasOwnPagesTellAnUnknownOutcomeFromNoChange`, which failed first. The browser's test now reads the heading too.

**Cost.** None.
