# A power cut left a node's start undated, and two gaps became one

**Found by.** A model that ran the ledger's tests at a load of about 190 on 32 cores. `TestPowerCutsLeaveNoEmptyGapAndNoneForALaterVersion` failed in one of six runs.

**How it showed.** After four power cuts, one node had three gaps. The first spanned a whole start, so the trace hid nothing, but it was wider than it had to be.

**Cause.** From reading: an agent saves a start's time before its first records, but did so only if it had the time from the node. If it had it from the other agent, it took the records without that. The other then copied the records from it, and did not save either.

**Fix.** A start that the other agent has told of counts as unsaved too.

**Test.** `TestAStartThatTheOtherAgentHasToldOfIsSavedBeforeItsRecords` forces that order, and failed before. The flaky test is unchanged.

**Cost.** At most one more save of the history for each start of a node.
