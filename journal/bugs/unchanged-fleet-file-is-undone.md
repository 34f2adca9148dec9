# After a restore, a fleet file that changed nothing was undone by a returning plant

**Found by** a model that tested the operator's tools on real processes. The fix is a model's too.

**How it showed.** After the backup, a mistaken file retired a line and shortened the retention. The plant was cut off, and the file taken back. After the restore, the operator applied the current file, which equalled the backup's.
The plant returned, and the merge retired the line again and went on deleting records.

**Cause.** A merge keeps HQ's roster only if the history has a fleet file since the parting, and a file that changes nothing left no entry.

**Fix.** The first file after a leap is recorded, and begins an epoch, whatever it changes. An empty HQ does not do so, or a nightly job would end its wait for the restore.

**Test.** `TestTheFirstFleetFileAfterALossStandsAlthoughItChangesNothing` failed first. The tester's script passes on processes.

**Cost.** One epoch, and until then `--dry-run` reports a change. A line that the plant had retired now runs on [the backup's version](restore-forgets-a-retired-lines-versions.md), which may be older than the one that it left on. After snapshots, it holds only [once a plant has called](changes-before-hq-knows-it-is-behind.md).

**Second look.** A tester of the fix, a model, showed on processes that the backup's own, stale file now hid `two_people` and a forgotten plant from the merge. Such a file now counts only for the plant's own part of the roster
(`TestAnOldFileThatChangesNothingHidesNeitherTwoPeopleNorAPlant`, which failed first). So fleet-wide settings still come from the plan, as before the fix: HQ cannot tell a stale file from a current one that equals it.
`TestAFileThatChangesNothingAfterARestoreKeepsItsSettings` is expected to fail.
