# The equal successor of a withdrawn version stayed in service

**Found by.** A tester of the plants' data and the gate, a model that had written none of the code.

**How it showed.** v3 was promoted as v2's equal before late labels withdrew v2 for a loss. Nothing compared v3 again.

**Cause.** A node knew only the version that it had replaced.

**Fix.** If that is withdrawn, the node compares with the one that it had been compared with, unless a person accepted it as weaker. The two have
never met in a rollout, so every disagreement is marked, with no cap.

**Test.** `TestTheSuccessorOfAWithdrawnVersionIsComparedWithTheOneBefore`.

**Cost.** A node does not know why a version was withdrawn. So any rollback of the version before diverts the older one's extra rejects, until the
next promotion. One-slot nodes compare nothing.
