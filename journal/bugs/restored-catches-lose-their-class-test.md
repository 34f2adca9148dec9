# Restored catches of a long-retired version had no class test

**Found by** a tester, a model, in the fix of [saved references](saved-references-withdraw-a-better-model.md). A model that missed all 40 cracks served.

**Cause.** That fix took a catcher that the plan no longer names for the incumbent, lest it be the incumbent under another cluster's name.

**Fix.** That case is deleted. [Earlier catches](earlier-catches-withdraw-a-better-model.md) now prove only a gross loss, so it guarded nothing.

**Test.** `TestASavedPartThatIsAddedAgainIsNoMasterImage`.
