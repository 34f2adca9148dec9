# A restore forgot what the agent had learnt since the backup

**Found by.** A model that had written none of the code, by reading it and then on real processes.

**How it showed.** With the other agent off, two views of one part became two parts, and its label was refused. An export had 54 more rows from outside its range. In a test, a node that had left in good order became a gap.

**Cause.** The backup's history replaced the agent's, which has the nodes' clocks and departures.

**Fix.** The agent merges the replaced history at its next start, as it would the other agent's. The backup's stays the base, so that records which it brings back are not called expired.

**Test.** `TestARestoreKeepsWhatTheAgentHasLearntSinceTheBackup`.
