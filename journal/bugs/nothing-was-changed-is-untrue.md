# "Nothing was changed", and a reference was deleted at both agents

**Found by.** A tester of the pages, a model that had written none of the code.

**How it showed.** On an agent with a full disk, a removal and an import both said that nothing was done, and both were in force.

**Cause.** Every error of a form got that title.

**Fix.** Only a refusal does: a 4xx, or HQ's word that it made no change. All else says that it may or may not have been done.

**Test.** `TestOnlyARefusedFormIsSaidToHaveChangedNothing`, written with the fix. The tester's script showed the bug.

**Cost.** None.
