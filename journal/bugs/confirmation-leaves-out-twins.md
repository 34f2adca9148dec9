# "No node will swap", and the fleet's good model was withdrawn for ever

**Found by.** A tester of the pages, a model that had written none of the code.

**How it showed.** With v2 on every line, the confirmation for its unused twin v3 said that no line ran it. The button took every line to v1.

**Cause.** The forecast picked lines by one name, and took twins from the plant's plan, which lacks an unused one.

**Fix.** HQ takes the names from the trial run of the rollback itself, and a plant from its plan. The forecast counts lines by any of them, and the
page names them first. The API's preview has them as `twins`.

**Test.** `TestControlRoomConfirmsARollbackWithItsTwinsAndLostFallbacks`, in a browser. It failed on the code before the fix.

**Cost.** None.
