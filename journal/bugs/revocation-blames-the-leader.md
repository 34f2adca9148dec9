# `machine revoke` said that the leader did not answer

**Found by** `TestAfterAPowerCutHQGoesOnWithoutAPlantAndARollbackAwaitsIt`, in a run on a loaded machine. We first took it for a slow election.

**Cause.** At 54ff8b79 the handler reported an unheard plant with the status 504. The routing takes that for a lost answer, tried again for 10 s, and then gave its own words.
Built again, that commit failed 27 of 27 runs, 25 of them in this way.

**Fix.** Since 6a8fd006 the plant is named in the result's `Incomplete`. The other two runs showed a second fault: `rollback --wait --timeout 1s` spent its second before HQ had said whom it awaits,
and under a heavier load before HQ had saved the rollback. Those two steps now get 5 s at least. `TestRollbackWait` has a timeout of 1 ms.
