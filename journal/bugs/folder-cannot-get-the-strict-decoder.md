# A folder that had once been rolled back could not get the decoder `strict`

**Found by.** A model that tested [that decoder](broken-jpegs-are-judged.md) on real processes. That fix had caused it.

**How it showed.** A version of release 2 served under a new name after a false alarm. Publishing its folder was refused, and the advice gave the old decoder again.

**Cause.** The command took the old form of the files whenever a withdrawn version had it.

**Fix.** It does so only if nobody has brought those files back.

**Test.** The last step of `TestAFolderThatRelease2HasPublishedIsStillKnown`, which failed first.

**Cost.** None.
