# Release 4 had no archive of its stored data

**Found by.** A model that read the manual and the journal for admitted faults.

**How it showed.** No test opened release 4's folders. A draft had been withdrawn because its test of backups listed none of six references, and that was written up as a known issue of the product.

**Cause.** The draft started two emptied agents with HQ and every node off, so they had no plan. The list exited 3 and said so, and the test ignored the status.

**Fix.** The archive that release 4 wrote is in `e2e/testdata/release-4`. Its checks heed each command's exit status, and give emptied agents a plan.

**Test.** `TestBackupsThatRelease4KeptInAPlantRestoreItAndHQ`, and the archive's case in `e2e/formats_test.go`.

**Cost.** 2 MB in the repository.
