# A mistyped version was said to miss nothing

**Found by.** A model that tested the operator's tools.

**How it showed.** `plant references missed V1` exited 0 with "It is known to miss 0 defects".

**Cause.** Only the page checked the name.

**Fix.** The library checks it, for the page, the command and the API. A version that has left the plan is still answered if a miss of it is known.

**Test.** `TestAMistypedVersionIsNotOneThatMissesNothing`.
