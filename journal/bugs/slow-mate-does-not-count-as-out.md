# A mate that answered late did not count as out

**Found by.** A reader of the manual and the journal, a model that had written none of the code.

**How it showed.** A loading node stood still for 0.8 s, and a second one left, against a cap of one.

**Cause.** The census skipped a silent mate.

**Fix.** A silent mate whose last word was that it leaves counts as out for 3 s and the load time that it stated. The load time covers a node that
last heard it when it asked for its turn.

**Test.** The scenario "a mate that stands still in its load counts as out" of `TestLines` failed first. The tester's script passes.

**Cost.** A mate that dies in its turn delays the next by as long as its load would have, and 3 s.
