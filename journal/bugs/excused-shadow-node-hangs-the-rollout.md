# Excusing the dead node that ran a line's shadow hung the rollout

**Found by.** A model that tested the core, and had written none of it.

**How it showed.** The rollout stayed at "p02 has no part with a second opinion yet", although the line's other two nodes worked.

**Cause.** An excuse changed only the required nodes. The dead node stayed the only one that was to run the shadow.

**Fix.** `chooseTakers` picks again, under a new epoch, once no taker is left that can run a shadow and is not excused. That also covers a fleet file that leaves the taker one slot.

**Test.** `TestAnotherNodeTakesOverTheShadowOfOneThatCannotRunIt`.

**Cost.** If the line has one working node left, that unloads its fallback, and status lists the line as unwatched.
