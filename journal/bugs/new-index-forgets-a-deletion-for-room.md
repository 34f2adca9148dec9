# An agent forgot that it had deleted records for room

**Found by.** A model that read the code, and showed it in a test of the package.

**How it showed.** After the loss of its index, its backup passed for whole without the records that the other agent had.

**Cause.** Only the index's checkpoint had that fact.

**Fix.** The ledger's history has it too.

**Test.** `TestAnAgentThatHasDeletedRecordsForRoomKnowsThatWithANewIndex` failed before.

**Cost.** A field in the history. After a rebuild, that agent's backups can stay partial for one more retention.
