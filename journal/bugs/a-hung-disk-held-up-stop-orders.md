# A hung disk held up stop orders

**Found by.** A tester of the core, a model that had written none of the code, on real processes.

**How it showed.** A leader with hung syncs never decided a suspended rollback. A rollback at such a replica ended with "context canceled", and named no plant.

**Cause.** Orders were saved before they were decided or reported, and the answer waited for that write without a limit.

**Fix.** Saving has its own goroutine. The answer waits a second, and then says that the order is not on the disk.

**Test.** `TestStopOrdersWaitForNoDisk`.

**Cost.** None.
