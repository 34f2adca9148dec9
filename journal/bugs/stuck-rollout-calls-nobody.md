# A rollout that could never pass did not say that it needed a person

**Found by.** A tester of the pages, a model that had written none of the code.

**How it showed.** A plant had rolled the candidate back, the rollout was resumed, and `needs_person` stayed empty.

**Cause.** `needsPerson` had a list of its own beside the blockers.

**Fix.** Each blocker and each hold says whether it needs a person. Whatever else keeps a wave for a day beyond its soak calls one too.

**Test.** `needs_person.txtar`. It was written with the fix, and not run without it; the tester's script was the failing case.

**Cost.** None.
