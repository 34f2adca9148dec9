# A likely gross loss on earlier catches raised no doubt

**Found by** a tester, a model, in the fix of [earlier catches](bug-earlier-catches-withdraw-a-better-model.md). A model missed 27 of 100 that the incumbent all caught, and served.

**Cause.** Where the incumbent misses none, that fix left nothing between no finding and the proof of a loss over 10%.

**Fix.** Odds of 20 to 1 on such a loss are a doubt. The incumbent's own catches have never raised one, and that was left.

**Test.** `TestReferenceOutcomes`, "earlier catches that suggest a gross loss hold the line". **Cost.** An equal model with a recall of 90% is doubted on up to one line in 20.
