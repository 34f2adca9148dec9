# A merge took a rollback's `--to` from a line that HQ had retired since

**Found by** a tester, a model, on processes. A model made the change.

**How it showed.** After a restore, with the plant cut off, `rollback v3 --to v1` moved two lines, and one of them then left the fleet file. The plant returned. Listed again, that line served v2, which the operator had chosen to skip.

**Cause.** A [fix for retired lines](restore-forgets-a-retired-lines-versions.md) let the plan's record replace HQ's unless HQ was only ahead of it. It compared with the plan's newest version, which HQ had withdrawn and dropped,
so HQ never counted as ahead. By reading, the plan's list of retired lines also replaced any later record of HQ's, with no check.

**Fix.** That fix is undone: a merge takes the plan's record only if no fleet file has changed anything since the histories parted. A file that changes nothing retires no line, so it does not count.
Leaving withdrawn versions out of the comparison would have mended only the first case, and was not built.

**Test.** `TestAMergeLeavesARetiredLineTheVersionThatARollbackNamed` failed first. `TestAFleetFileThatChangesNothingHidesNoRetiredLinesVersion` holds the exception.

**Cost.** The older bug is open again.
