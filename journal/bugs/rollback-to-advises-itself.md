# `rollback --to` advised itself for a line that only awaited its labels

**Found by.** A model that tried the fixes of the gate, and had written none of them.

**How it showed.** After `rollback v1 --to v2`, such a line marked 122 of 122 verdicts. The answer said that it would serve v2, and advised the same command.

**Cause.** `--to` spares a line on which the version is held, even if it has no other. Neither the answer nor the remedy looked at that hold.

**Fix.** The answer says that the line will mark every verdict, and the remedy names the lift. The hold stays, since only labels or a person who was shown it may end one.

**Test.** `TestRollbackToNamesTheLiftThatALineWithOnlyAHeldOfferNeeds`.

**Cost.** None.
