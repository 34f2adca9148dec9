# The same files under a new name ended the watch and pushed out the fallback

**Found by.** A tester of the plants' data and the gate, a model that had written none of the code.

**How it showed.** A weekly job published an unchanged model and rolled it out, twice. The model was then compared with itself, and the line's three
good versions were one.

**Cause.** A rollout left a line out only if it had the same name.

**Fix.** It leaves out a line whose good version has the same files, and `rollback --to` does too.

**Test.** `TestALineThatHasTheFilesTakesNoPartInATwinsRollout`, which failed first.

**Cost.** Such a job's `rollout start` now exits 2, and says that every line has those files.
