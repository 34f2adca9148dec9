# Webhooks ignored a date in Retry-After

**Found by.** A model that tested the clients and connectors, and had written none of them.

**How it showed.** A receiver that asked for 25 s got 5 calls in that time.

**Cause.** Only a number was parsed. The attempts for rejected events ignored even that.

**Fix.** A date counts from the answer's own `Date`, and every attempt waits for the pause.

**Test.** `TestRetryAfterMayBeADateOnTheReceiversClock`.

**Cost.** None.
