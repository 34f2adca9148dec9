# A line that was listed again after a restore got the backup's version

**Found by** a tester, a model, on processes.

**How it showed.** After the backup a line got v2 and left the fleet file. The backup was restored over the working HQ. Listed again, the line served v1,
"as it did before it left the fleet".

**Cause.** A restore takes what the replaced state knows of lines from its plans, and no plan has a retired line. The merge then retired the line a second
time, and recorded the backup's versions as its last.

**Fix.** If the replaced state continues the backup, the restore keeps its record of retired lines, and gives those versions at once to such a line that
the backup still lists. They also count as having been good, or their rollback would await too few lines.

**Test.** `TestALineThatLeftAfterTheBackupReturnsWithTheVersionThatItLeftOn`, which failed first. The checker of `TestLinesChangeOnlyWhenTheyShould` had the same blind
spot: it took a retired line to have no version in the replaced history, and so failed on the fix. It now reads what the line left on.

**Second look.** After a restore to empty disks nothing recorded what the line left on, and it got the backup's version.
Another tester, a model, showed the same after HQ went back to snapshots. Dropping the record in a merge would not do: the line would then inherit its neighbours' version, which
may be another product's. That was on paper.

A plant's plan now carries that record, as it does its former nodes, and a merge takes it unless a fleet file has been applied since. The plan has no digests for it, so the line gets the version
back only if HQ knows that the files of that name have been good. Otherwise it gets none, and the answer asks for `--initial`. Plans grow by one list of versions for each retired line.
`TestALineThatLeftAfterTheBackupReturnsWithItsVersionAfterARestoreToEmptyDisks` failed first, in the rules.

**Third look.** A further tester, a model, showed on processes that the manual's own order defeated this: the current fleet file, applied before the plant had called, recorded the backup's version, and the merge kept that.
We let the merge always take the plan's record, also for a line that the plan still lists, unless HQ was only ahead of it. That [lost a rollback's `--to`](merge-drops-a-retired-lines-to.md), and was undone.
`TestALineThatAFileRetiresAfterARestoreReturnsWithTheVersionThatItsPlantHadForIt` is expected to fail.

**Open.** If the file lists the line before the plant has called, the line has the backup's version, and the merge leaves it. Since [a file that changes nothing counts](unchanged-fleet-file-is-undone.md), that holds for such a file too, where the merge used to stop the line.
We let the merge give the line the plan's record, if HQ knew those versions to have been good and nobody had chosen another since. The pinned test passed, but `TestLinesChangeOnlyWhenTheyShould` failed: a line moved to a version that neither side's roster had for it.
That may be the checker's blind spot, but there was no time to have it replaced and read, so the change was undone.
`TestALineThatIsListedBeforeItsPlantReturnsGetsTheVersionThatItLeftOn` is expected to fail.
