# A merge let withdrawn files serve under another name

**Found by** a tester, a model, on processes.

**How it showed.** HQ was put back from snapshots, and v2 was rolled back while a plant that ran the same files as v2b was cut off. The plant returned, `rollback v2 --wait`
exited 0, and the plant went on judging with those files, unmarked.

**Cause.** A rollback takes every name of its files that HQ knows at the time. A merge learned further names, and further rollbacks, and compared neither.

**Fix.** A merge withdraws the plan's names for files whose rollback the plan has missed, and HQ's names for files that the plan has rolled back. The first rollback then awaits
every line again, and a node that serves the other name does not confirm it. A plan that has both the rollback and the files shows that a person brought them back after a
false alarm, so those stay.

**Tests.** `TestAMergeWithdrawsFilesUnderTheNamesThatOnlyOneSideKnew`, which failed first, and `TestAMergeLeavesFilesThatWereBroughtBackAfterTheirRollback`.

**A restore had the same fault,** the next tester, a model, showed on processes. A backup that was newer than HQ's state brought a twin of a withdrawn version back, and no merge
followed, since HQ knew that plant's plan. A restore now withdraws the names that the replaced state never knew, unless they were published to bring the files back.
`TestARestoreWithdrawsFilesUnderTheNamesThatOnlyOneSideKnew` failed first.

**A merge forgot `--from`,** a tester, a model, read. Files that had been brought back in the lost history stayed on their lines, and no `--to` or rollout could take them further. The merge now records
that they were brought back (`TestFilesThatWereBroughtBackInALostHistoryCanGoToMoreLines`, which failed first, in the rules).

**What is left.** A plan names its withdrawn versions without their digests, so HQ cannot match one that it has never known (`TestAMergeWithdrawsTheFilesOfAVersionThatHQNeverKnew`).

We put the digests into plans, and had the merge record them. That test then passed, and a scratch test of a false alarm showed two new faults. The lost history had brought the files back under a new name, and shipped them
to one plant. If a job published that name again before the other plant called, that plant's merge withdrew it for ever. If the job came after the merges, no rollout of it could start. The second is the forgotten `--from` above. In the first,
HQ sees just what it sees in the known issue: only the plant that runs the files could tell the two apart, and it may be cut off. Files that return by this fault pass the gates anew, or are named by a person, so the change was dropped.
