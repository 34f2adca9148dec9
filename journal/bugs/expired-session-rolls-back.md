# A rollback that exited 1 for an expired session still withdrew the version

**Found by.** A model that tested clients, connectors and access, on real processes.

**How it showed.** The leader's clock was 13 hours ahead. It answered 401, while a follower took the session, issued an order, and the leader then decided that.

**Cause.** The 401 came before the rollback's handler, so nothing recorded the refusal.

**Fix.** A rollback whose session is genuine and only out of date goes on to the handler with the 401 as its veto. It is then settled and refused like any other. That holds only within the skew that clocks may have, so an old session cannot fill the log.

**Test.** `TestARollbackWithASessionThatIsOutOfDateHereIsLiftedEverywhere`.

**Cost.** For four and a half days after it has expired, an operator's session can still cause a recorded refusal. Ending it with `token revoke` stops that.

**What was tried or weighed, and dropped.** Testing the expiry when the order is decided would lift a true order after a long outage.

**Second look.** A model that tested this fix on real processes found that the fix had caused a bug: an expired session could have a refusal recorded for any text as the version. The veto had replaced the 400 before that was looked at. The same test now covers it.
