# A plant's page could not withdraw its only version

**Found by.** A tester of the pages, a model that had written none of the code.

**How it showed.** The button got 409 with "give --without-fallback", so no later pass was marked for re-inspection.

**Cause.** Only HQ's form had the checkbox.

**Fix.** Both forms use one template for it, and the plant passes it on.

**Test.** `TestControlRoomOfAPlantWithdrawsItsOnlyVersion`, in a browser. It failed on the code before the fix.

**Cost.** None.
