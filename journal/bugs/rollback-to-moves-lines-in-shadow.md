# `rollback --to` moved lines that had the version only in shadow

**Found by.** A tester of the core, a model that had written none of the code.

**How it showed.** The tester saw it in the code, and a Go test showed it. With the default waves the whole fleet is in shadow early, so `rollback v3
--to v1` took every line off a sound v2.

**Cause.** A line counted as being on a candidate from its first wave, and not from the one in which it gives verdicts.

**Fix.** `--to` leaves such a line where it is, and says why. It still counts as a line with a fallback, so no plain rollback is newly refused.

**Test.** `TestARollbackToMovesNoLineThatHadTheVersionOnlyInShadow`, which failed first. It was not run on processes.
