# HQ advised an excuse that it then refused

**Found by.** A tester of the pages, a model that had written none of the code.

**How it showed.** The only canary was dead. HQ said to excuse it, refused, and picked the same canary at the next start.

**Cause.** The advice did not depend on whether any required node would be left.

**Fix.** If all are silent, it says to cancel and to start again with their lines under `except`.

**Test.** `needs_person.txtar`. It was written with the fix, and not run without it; the tester's script was the failing case.

**Cost.** None. The default waves still know nothing of silence.
