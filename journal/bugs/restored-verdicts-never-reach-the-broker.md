# Restored verdicts never reached the broker

**Found by.** A model that tested the clients and connectors, and had written none of them. Release 4 has it too.

**How it showed.** The broker was down before a backup. After the restore, 1,283 of 3,004 verdicts were never published.

**Cause.** With no cursor, an agent begins after its last record.

**Fix.** A restore sets the cursor to the first record. The blocks that the broker says it has had are skipped.

**Test.** `TestARestoredAgentPublishesFromItsFirstRecord`.

**Cost.** The broker remembers four runs of each node, for a week. Older verdicts are published again, and new ones wait behind them.
