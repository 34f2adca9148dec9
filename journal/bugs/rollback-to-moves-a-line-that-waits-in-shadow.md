# `rollback --to` moved a line that only waited for its own labels

**Found by.** A model that tried to break the fixes of the gate.

**How it showed.** A line ran v3 in shadow, under the hold that awaits its labels. `rollback v3 --to v2` gave it v2, which it had never tried, and which passed 308 of 308 defects unmarked.

**Cause.** Only a shadow wave counted as shadow.

**Fix.** That hold does too.

**Test.** `TestRollbackToSparesALineThatWaitsForItsOwnLabels`.

**Cost.** The line keeps its own version. By reading, a repeat of the command counts it as left out, and exits 1.
