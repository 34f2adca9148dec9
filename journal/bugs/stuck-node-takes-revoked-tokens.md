# A node that had to stay on a withdrawn version took revoked tokens

**Found by** a model that tested the lines, on real processes. They opened its metrics.

**Cause.** It read tokens from the oldest plan that any track had in force.

**Fix.** It reads them from the newest, and checks its set of revocations. `TestANodeThatMustStayOnAWithdrawnVersionFollowsLaterTokensAndSettings`.

**Cost.** None.
