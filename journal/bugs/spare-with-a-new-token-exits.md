# A spare with a join token that was just made exits 1

**Found by.** A model that tested the operator's tools, and had written none of them.

**How it showed.** 5 of 6 spares failed if started at once, and none after 3 s. One run on release 4 had no failure, so this may be a regression.

**Cause.** By the code, the agent's plan lacks the token, so it asks HQ, which lacks the plant's order and refuses for good.

**Fix.** None. It was found too late for a fix and its tester.

**Test.** None.

**Cost.** None.
