# `rollback --to` gave a resting product a version that it had never tried

**Found by.** A model that tested the core on real processes, and had written none of it.

**How it showed.** The line made another product while two versions were promoted. After `--to` the first of them, it passed 933 of 933 defects.

**Cause.** `--to` looked only at recorded holds, and a resting product gets its hold when it next runs.

**Fix.** It spares such a line, and says why. The line then tries the version in shadow. One that has no other version still gets it.

**Test.** `TestRollbackToSparesARestingProductThatHasNotTriedTheVersion`.

**Cost.** That line stays on its older version for about ten labelled defects, and the command exits 1.
