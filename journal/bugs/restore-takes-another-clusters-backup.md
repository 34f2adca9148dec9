# `plant restore` took another cluster's backup

**Found by.** A model that tested the operator's tools on real processes.

**How it showed.** A later trace exited 0 without a dead node's passes.

**Cause.** The old cluster's higher epochs made each gap seem to come after the rollback.

**Fix.** A backup names its cluster. The restore refuses another's, and an agent that enrols afterwards refuses to start on it.

**Test.** `TestNoAgentRunsOnAnotherClustersBackup` fails with the fix taken out. The tester's script and its control pass.

**Cost.** A field in the header, and a file in the data folder.

**A backup of release 4** names no cluster. So the cause is mended too: an earlier boot's epochs bound no gap of a later one that opened below them. `TestAnEarlierBootsHigherEpochHidesNoGapOfALaterOne` failed before.

**What no fix can end.** Such a backup must still be taken, and nothing in it tells another cluster from the plant's own. Higher epochs and reused names also follow a loss of HQ's disks. If the clusters share a version's name, its traces mix their parts and their rollbacks. The manual has always said that records do not move.
