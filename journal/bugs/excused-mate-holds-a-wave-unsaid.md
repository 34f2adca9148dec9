# An excused node that was dead held its wave through a mate

**Found by.** A tester of the pages, a model that had written none of the code.

**How it showed.** The mate rightly waited for it. After 90 s nothing named the dead node, and nobody was called.

**Cause.** Only required nodes were looked at.

**Fix.** A required node that waits for a mate, a turn or a second copy of the plan calls a person if the node that it could be waiting for is silent, and names
that node and maintenance.

**Test.** `needs_person.txtar`. It was written with the fix, and not run without it; the tester's script was the failing case.

**Cost.** None.
