# A saved change exited 1 if its result could not be printed

**Found by.** A tester of HQ, a model that had written none of the code.

**How it showed.** With a job's log on a full disk, `rollout start` and `rollback --wait` exited 1, which says that HQ made no change.

**Cause.** The error of the write had no status of its own.

**Fix.** The one function that writes results gives it status 3, for every command.

**Test.** `TestASavedChangeThatCannotBePrintedIsNotCalledFailed`, which failed first.

**Cost.** A command that only reads exits 3 too. `rollback --wait` does not go on waiting.
