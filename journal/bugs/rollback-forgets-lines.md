# `rollback --wait` said "out of service" of lines that a fleet file had touched

**Found by.** Testers of the core and of the operator's tools, each a model that had written none of the code.

**How it showed.** A cut-off line was retired before a rollback and listed again after it, or lost the tag by which a rollout had named it. The wait
exited 0 while the line judged with the version.

**Cause.** Who might have a version was worked out from the rollout's scopes, today's tags and today's lists of good versions.

**Fix.** `Rollout.Reached` records the lines as each wave begins, and never shrinks. It is used only for a candidate in its first rollout. For a
version that has been good, had an earlier rollout or may have been forgotten, every line is awaited. Twins' scopes are joined without asking the
roster.

**Test.** `TestARollbackAwaitsEveryLineThatWasEverGivenTheVersion` and `TestARolloutWithNoRecordOfItsLinesMayHaveReachedAll`, which failed first.

**Cost.** The rollback of a good version also waits for plants that never had it, such as those of another product, and its report lists them as
unreported while they are cut off. No node leaves the version later for that.
