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

**What is left.** A plan names its withdrawn versions without their digests, so HQ cannot match one that it has never known (`TestAMergeWithdrawsTheFilesOfAVersionThatHQNeverKnew`).
