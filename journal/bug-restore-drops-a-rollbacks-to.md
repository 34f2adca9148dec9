# A restore dropped the `--to` of a rollback that an empty HQ had made

**Found by** a model that tested the operator's tools on real processes. The fix is a model's too.

**How it showed.** HQ had lost its disks, and learned the fleet from its plant. The plant was cut off, and `rollback v3 --to v1` answered that it would serve v1. Then the backup was restored.
The plant returned, and served v2 for good. A repeat of the rollback moved nothing.

**Cause.** A restore takes the lines of an HQ that was itself behind only where they would have nothing. It kept the record of the `--to`, which made the next one a repeat.

**Fix.** It gives the named version to each line that the rollback had moved, and that the backup too has on the withdrawn version. Copying the replaced state's whole list would bring back what
[the line has long lost](bug-restore-gives-a-held-line-its-former-product.md).

**Test.** `TestARestoreOverAnHQThatWasBehindKeepsTheVersionThatARollbackNamed` failed first. The tester's script passes on processes.

**Cost.** None known.
