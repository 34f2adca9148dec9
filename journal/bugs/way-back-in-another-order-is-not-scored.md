# A line that got its versions in another order went "back" unscored

**Found by** an owner of the area, a model, by reading. It was shown in an agent's rules, not on processes.

**How it showed.** The fleet had v2 before v3, and one line had v3 first. It was off for its rollout of v2, for that of v4, and for the way back to v2. On its return it served v2 unscored.

**Cause.** A promotion replaces a version's earlier place in a line's list. The agent then guessed from the fleet's order whether the line had ever come that far.

**Fix.** The new release records the place that it replaces, in `Before`. The agent compares that with the place of the version that the line runs, and its guess is deleted.

**Tests.** `TestAPromotedWayBackIsTriedOnALineThatGotItsVersionsInAnotherOrder` was expected to fail, and now has the field in its plan. `TestAPromotedWayBackSaysWhenItsLineFirstListedTheFiles` was written with the fix.

**Cost.** A field in plans. A way back that a leader of release 2 promoted lacks it, and spares the line as that release did.

**Weighed, and not built.** The nodes' lists of versions that have loaded cannot tell: to score a version is to load it, which would end the trial. To try the version on every line that missed two
rollouts would let references turn away a line that a person has really sent back.
