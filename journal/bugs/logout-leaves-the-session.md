# `kestrel logout` left the session valid

**Found by.** A model that read the manual for what it admits, and one that then ran each case on real processes.

**How it showed.** A copy of the sign-on got 200 at all three replicas.

**Cause.** The command only deleted its file.

**Fix.** It calls `DELETE /v1/session`, which records the sign-out as the pages do. It deletes the file in any case, and fails if HQ was not told.

**Test.** `TestSigningOutEndsThatSignOnAndNoOther`.

**Cost.** `logout` needs a majority at HQ to exit 0.

**Second look.** A model that tested this fix on real processes found that the fix had caused a worse bug: a follower that had missed the logout issued an order, the leader answered 401, and the order was then decided as a withdrawal. An order now names its session, which the leader checks, and the 401 is recorded as a refusal, for followers of release 2 (`TestTheOrderOfASessionThatWasSignedOutMeanwhileIsLifted`). The lesson: each new way to end a credential must also reach the decision on orders.

**Third look.** Another model showed that this mending had caused two bugs. A person who rolled back without a majority and then logged out lifted her own order, in 3 of 10 rounds, and the bad version served again. HQ cannot tell an order from before a sign-out from one after it, so that check is undone, as the lesser harm (`TestALogoutLiftsNoEarlierRollback`). The recorded refusal still keeps exit 1 true. **Open:** without a majority a signed-out copy can again roll back through a replica that is behind (`TestTheOrderOfASessionThatWasSignedOutMeanwhileIsLifted`), and with one, each try adds a refusal to the history (`TestASignedOutSessionWritesNothingToTheHistory`). Not tried: let the logout first collect and decide that session's orders.

**Fourth look.** The next owner, a model, made it one refusal for each session and version, where a copy could add epochs without end (`TestASignedOutSessionThatTriesAgainAddsNothingToTheHistory`, which failed first).
A replica that has that refusal has the sign-out too, and any other's order is void. One of release 2 knows no sign-out and issues a new order, which the leader lifts, since it has recorded its answer to that request.
