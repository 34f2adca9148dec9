# After a restore, a backup lacked records and an agent could lose some

**Found by.** `TestAnswersAndBackupsUnderAllFaultsAtOnce`, which a model wrote. Seed 16 showed the backup, and seed 120 a feed without a record.

**How it showed.** A backup that passed for whole brought back 273 of 358 facts.

**Cause.** A restore adds another log's segments, of which the last is only a part. A merged file could then have that part, and the backup skipped the longer copy. Also, a sealed file's name has only its first number and its last segment, so files with different segments could share one. A restore kept only the larger, and a merge replaced the older.

**Fix.** A backup compares how much of a segment it has given. A file takes another name unless the one that has it holds the same segments.

**Test.** `TestACopyHasAllOfASegmentThatAMergedFileHasPartOf`, `TestARestoreKeepsBothOfTwoFilesWithOneName` and `TestAMergeReplacesNoOtherFileWithItsName` failed before. Seed 120 failed once in 17 runs, so that the names were its cause is an inference.

**Cost.** Such a name has a first number that is no segment's. Release 4 does not read that number. Nothing brings back what was lost, unless the other agent or the backup has it.
