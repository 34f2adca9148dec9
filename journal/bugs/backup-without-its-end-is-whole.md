# `hq verify` passed a backup that had lost its last two entries

**Found by.** A model that tested the operator's tools, on real processes.

**How it showed.** A backup that was cut at the header of `starts.json`, or had zeros from there on, was called whole.

**Cause.** The reader took the end of the archive at that place for a backup of an earlier release.

**Fix.** The label says which it is: only this release writes a checksum into it.

**Test.** `TestABackupThatEndsAfterItsModelsIsNotWhole`, which failed first.

**Cost.** None.
