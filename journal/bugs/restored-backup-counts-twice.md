# A restored backup counted parts twice

**Found by.** A model that tested the plants' data and the gate, on real processes.

**How it showed.** After a backup was copied over an agent that had refilled from the nodes, a rollback's report had twice the passes.

**Cause.** The replay counted every block in the log, also one that it had counted. From reading, two segments with one number also kept the older ones from ever expiring.

**Fix.** The replay skips blocks that it has, and takes in the dropped ones only afterwards. Every segment gets an age.

**Test.** `TestARestoredBackupCountsNoVerdictTwiceAndExpires`. It failed on the count before, and so never reached the expiry.
