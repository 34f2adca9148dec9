# A likely gross loss on earlier catches raised no doubt

**Found by** a tester, a model, in the fix of [earlier catches](earlier-catches-withdraw-a-better-model.md). A model missed 27 of 100 that the incumbent all caught, and served.

**Cause.** Where the incumbent misses none, that fix left nothing between no finding and the proof of a loss over 10%.

**Fix.** Odds of 20 to 1 on such a loss are a doubt.

**Test.** `TestReferenceOutcomes`, "earlier catches that suggest a gross loss hold the line". **Cost.** An equal model with a recall of 90% is doubted on up to one line in 20.

**Open.** The incumbent's own catches have never raised a doubt, and the tester then showed the same counts serving on those. Nothing was tried: it was reported three minutes before the last change to the code was due.
The same term for them would bring that cost to every line that has collected. `TestALikelyGrossLossOnTheBaselinesOwnCatchesHoldsTheLine` is expected to fail.
