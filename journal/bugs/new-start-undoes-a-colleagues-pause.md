# A new start undid a colleague's pause

**Found by** a model that tested access, from reading. Under `two_people` the starter could not resume, but could cancel and start the same files again.

**Cause.** A start knew nothing of the rollout before it.

**Fix.** Its first wave waits for approval if those files were cancelled during such a pause. `TestStartingAgainUndoesNoColleaguesPause`.
