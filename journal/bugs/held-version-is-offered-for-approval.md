# A held version was offered for approval with no word of the hold

**Found by.** A model that tested the pages, and had written none of them.

**How it showed.** Its card had a full bar and an Approve button. Neither that page nor Lift gave the hold or its cause, and after the promotion the rollout's page had neither the hold nor a Lift button.

**Cause.** A rollout's status had no holds. Only the fleet's had.

**Fix.** A rollout's status has the same rows as the fleet's. Its card, its page and every page that steers it show them.

**Test.** `TestEveryPageThatSteersOrShowsAHeldVersionNamesItsHold`, in a browser.

**Cost.** The fleet's status lists each hold twice, and works them out twice. That was not timed.
