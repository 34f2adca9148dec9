# A restore dropped the `--to` of a rollback that an empty HQ had made

**Found by** a model that tested the operator's tools on real processes. The fix is a model's too.

**How it showed.** HQ had lost its disks, and learned the fleet from its plant. The plant was cut off, and `rollback v3 --to v1` answered that it would serve v1. Then the backup was restored.
The plant returned, and served v2 for good. A repeat of the rollback moved nothing.

**Cause.** A restore takes the lines of an HQ that was itself behind only where they would have nothing. It kept the record of the `--to`, which made the next one a repeat.

**Tried and undone.** The restore gave the named version to each line that had it in the replaced state, and that the backup had on the withdrawn version. That
[sent other lines back](restore-applies-a-to-that-moved-nothing.md). Copying the replaced state's whole list would bring back what
[the line has long lost](restore-gives-a-held-line-its-former-product.md).

A further tester, a model, showed on processes three forms that the attempt had missed: a second rollback, of the version that the first had named; a `--to` for a rollback that the backup has without one; and a plant that the empty HQ had never heard.
Nothing was tried for those. The tester suggests deciding each `--to` again on the backup's lines, by the rollback's own rules. That needs the rollbacks in their order, and we were to make only small and sure changes.

**Open.** `TestARestoreOverAnHQThatWasBehindKeepsTheVersionThatARollbackNamed`, `TestARestoreOverAnHQThatWasBehindKeepsTheVersionThatASecondRollbackNamed` and `TestARollbackAtAnEmptyHQNamesTheVersionOfAPlantThatOnlyTheBackupHas` are expected to fail.
