# No test lost an unsynced write

**Found by.** A model that read the manual and the journal of release 4.

**How it showed.** The last trial of a power cut was of release 1.

**Cause.** Killing a process leaves its writes in the page cache.

**Fix.** Two tests put each machine's folders on ext4 images, and restart from copies of those, just after a confirmation. Nothing confirmed was lost. With the syncs of `durable` and `seglog` taken out, both fail: one on a label, and one on a model's files.

**Test.** `TestAPlantKeepsAllThatItConfirmedThroughPowerCuts` and `TestHQKeepsAllThatItAcknowledgedThroughPowerCuts`.

**Torn writes** have tests on single files: `TestATornSaveLeavesTheLogBeforeItOrAfterIt` for a replica's log, `TestATornSaveLeavesTheValueBeforeItAndNoSaveNeedsNewSpace` for a machine's memory, `TestTornTailIsNoDamage` for records, and `TestACrashWithinASaveKeepsAllOfItOrNone` for the index. We also tried to tear the files on the ext4 images at each cut. At none of four cuts had an existing file an unsynced sector, so that test was not kept.

**Cost.** They need root, and are skipped without. Systemd and GPU providers stay untested. Any sync commits all of ext4's folders, so a missing sync of one seldom shows.
