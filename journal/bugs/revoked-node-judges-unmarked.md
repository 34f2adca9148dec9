# A revoked node kept judging, and no rollback reached it

**Found by.** A reader of the manual and the journal, a model that had written none of the code.

**How it showed.** A revoked node that still ran passed parts with a withdrawn version, unmarked, after `rollback --wait` had exited 0.

**Cause.** Its agents refuse its key in the handshake, so it never saw the plan that revoked it.

**Fix.** A node whose polls fail asks the agent, without a certificate, whether its key is revoked. It keeps a yes in its identity folder, and marks
every verdict.

**Test.** `TestARevokedNodeThatStillRunsMarksEveryVerdict`.

**Cost.** Anyone who reaches an agent can ask about a key's hash. A node that reaches no agent cannot be told.

**Also considered.** Stopping the node could have stopped its line, as when its nodes share an image's key.
