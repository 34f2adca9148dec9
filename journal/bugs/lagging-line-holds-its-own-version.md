# A line that lagged on a version was held when that was rolled out again

**Found by** an owner of the area, a model, by reading. It was shown in an agent's rules, not on processes.

**How it showed.** A line stays on v1 because v2 does not load there, and the fleet is sent back to v1. The line's references stayed at `scoring` for good, and so would hold its wave.

**Cause.** The agent compared the candidate with the newest other good version. That was v2, which no node could load.

**Fix.** A line that runs the candidate already has nothing to compare it with, like one that has no other version. Some node must have said so: an agent that has heard none still holds the line.

**Test.** `TestALineThatLagsOnAVersionHasNothingToScoreWhenThatIsRolledOutAgain`, which failed first.

**Cost.** None known.
