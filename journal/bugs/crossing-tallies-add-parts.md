# `quality` counted more parts than were judged

**Found by.** A model that tested the core, on real processes with no fault. This was a regression.

**How it showed.** With two agents, `quality` had 9,160 parts for 9,022 verdicts.

**Cause.** One agent's tally with more labels but fewer parts replaces the other's. HQ took the missing parts for a comparison that a baseline's rollback had removed, kept them, and added them to the next tally, which had them again.

**Fix.** A comparison counts as lost only if most of its parts come back as scored by one version. A kept comparison then only moves parts within a tally, and can add none.

**Test.** `TestAgentsWhoseTalliesCrossAddNoParts` failed before. The tester's script passes.

**Cost.** None.
