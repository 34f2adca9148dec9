# The feed exited 0 although records after the cursor had expired

**Found by.** A model that tested the clients and connectors on real processes.

**How it showed.** An agent that had been off still had the cursor's file, and its log jumped over 690 of 1,497 verdicts. The first page's cursor never expired at all.

**Cause.** A cursor was checked only against the agent's own files, and the first page's was empty.

**Fix.** The log's name in a cursor changes whenever the agent learns of records that expired before they reached it. The first page's lines get the position of its start.

**Test.** `TestAnAgentThatWasOffHidesNoRecordsThatExpiredAfterTheCursor` and `TestTheStartOfTheFirstPageExpiresLikeAnyCursor` fail with the fix taken out. The tester's script and its control pass.

**Cost.** A field in the feed and in the history. A cursor from the first page now fits only the agent that gave it.
