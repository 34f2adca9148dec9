# The pages never took the first request of two people

**Found by** a model that followed a tester's lead, in a browser.

**How it showed.** For CI's rollout, the page said that the waiver "acts when another person gives the same command after you", and had no button. Nothing was noted, so the second person read the same.

**Cause.** HQ notes such a request by refusing it, and the page offered nothing that HQ would refuse.

**Fix.** The page offers it, and says that it takes two. `TestEveryPageThatSteersOrShowsAHeldVersionNamesItsHold`.

**Cost.** None.
