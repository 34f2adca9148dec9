# After the upgrade, HQ refused to roll back a lost version

**Found by.** A model that tested the fixes of HQ's recovery, on real processes.

**How it showed.** A plant had diverged under release 4, and was cut off while HQ was upgraded. `rollback` of its lost version exited 2. This was a regression.

**Cause.** Release 4 has such a version only in its note on the plant. Release 5 made a record of it only when the plant showed its plan again.

**Fix.** A rollback makes the record from the note.

**Test.** `TestALostVersionThatRelease4OnlyNotedCanBeRolledBack` failed before.

**Cost.** None. Other commands still know the version only once the plant has called.
