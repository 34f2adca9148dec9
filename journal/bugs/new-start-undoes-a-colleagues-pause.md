# A new start undid a colleague's pause

**Found by** a model that tested access, from reading. Under `two_people` the starter could not resume, but could cancel and start the same files again.

**Cause.** A start knew nothing of the rollout before it.

**Fix.** Its first wave waits for approval while nobody has answered such a pause of the same weights. The first fix looked only for a cancellation of the same files, and a model that tried it got past with a rollback, or one more file. `TestStartingAgainUndoesNoColleaguesPause`.

**Cost.** That start waits for an approval. This was read from the fix, and not measured.
