# After a short outage a dead canary was current again

**Found by.** A model that tested the core.

**How it showed.** After 11 s without the link, a required node that had been dead for 30 s showed as current, and its wave passed.

**Cause.** The agent reported the time of its last exchange as the link's round trip, and HQ adds three round trips to a report's life.

**Fix.** It reports the shorter of the last two, as it already did for its own use.

**Test.** `TestOneExchangeThatWasHeldUpIsNotTheRoundTrip`.
