# A new agent vouched for what it had copied from a damaged catalog

**Found by.** A model that tested the fixes on real processes.

**How it showed.** Its list and its backup exited 0 with 1 of 21 masters.

**Cause.** [Only the damaged agent knew](damaged-catalog-passes-for-whole.md).

**Fix.** It tells the other, and an import or removal at either reports the loss.

**Test.** `TestNeitherAgentIsWholeAfterDamageToTheOnlyCopyOfTheLastImport` failed before. The tester's scripts and their controls pass.

**Cost.** A field in each of three messages between the agents.
