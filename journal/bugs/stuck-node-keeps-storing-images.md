# A node that had to stay on a withdrawn version went on storing images

**Found by** a model that tested the lines, on real processes. It ignored `references: none`.

**Cause.** It read its settings from the oldest plan that any track had in force.

**Fix.** It reads them from the newest plan, unless that has retired it. `TestANodeThatMustStayOnAWithdrawnVersionFollowsLaterTokensAndSettings`.

**Cost.** None.
