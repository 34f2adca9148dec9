# A rollback counted a deleted version as the line's fallback

**Found by.** A model that tested the operator's tools, on real processes.

**How it showed.** A line's fourth version was deleted, and the three newer ones rolled back. The last rollback was neither refused nor warned of, and after a restart the line judged nothing.

**Cause.** HQ's check for a fallback ignored deletions, and a plant could not know of them.

**Fix.** A plan lists its deleted versions. They count as no fallback for `rollback`, `plant rollback`, a suspension or a preview. If only some lines are left with one, the rollback names them and what to publish. To drop such versions from the plan would stop a lagging node that still has one, and their traces too.

**Test.** `TestADeletedVersionIsNoFallback`, on real processes, and `TestASuspensionLeavesALineAVersionThatIsNotDeleted` failed before.

**A gap in the first fix.** Another tester, also a model, showed that `rollback --to` still left such a line on its deleted version, if the named one had passed no gate. It now moves the line, as one with no version. `TestARollbackGivesAnyVersionToALineWhoseFallbacksAreDeleted` failed before.

**Cost.** A field in the plan, which release 4 ignores. Deleting a version that was once good, or publishing it again, raises the epoch.
