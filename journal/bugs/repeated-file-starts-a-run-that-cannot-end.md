# A repeated file started a run that could not end

**Found by** a tester, a model, on processes. The fix is a model's too.

**How it showed.** The rollout of v2 was done, and one plant had rolled v2 back by itself. A job repeated `rollout start`, which began a run on that plant alone. It could never pass, and the next release was refused until somebody cancelled it.

**Cause.** A finished file runs again if any of its lines lacks the version. That counted lines that can never take it.

**Fix.** They no longer count, so the repeat changes nothing.

**Test.** `TestAFinishedFileStartsNoRunForAPlantThatHasRolledTheVersionBack` failed first. The tester's script passes.

**Cost.** None known.

**Open.** A run that other lines need, or one from another file, still includes such a plant. To leave it out would change the waves and targets of every start, and was not attempted.
`TestARolloutRequiresNoPlantThatHasRolledTheVersionBack` is expected to fail.
