# Labels on other classes cleared a model that was blind to one

**Found by** a tester, a model, in the fix of [earlier catches](earlier-catches-withdraw-a-better-model.md). The candidate missed all 40 cracks, and the line then made only burrs.

**Cause.** That fix made a class's loss a doubt, and labels of any class end a doubt.

**Fix.** A proven loss in a class withdraws the version again if it misses most of that class. Undoing it all would withdraw equal models for any class with a recall under 90%.

**Test.** `TestReferenceOutcomes`, "blind to a class among earlier catches".

**Open.** Other classes' labels still end the doubt of a loss of 10% to 50% of a class. Nothing was tried: HQ does not hear which class it is.
`TestALossOfUnderHalfOfACollectedClassWithdrawsAVersion` shows it.
