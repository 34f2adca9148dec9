# A fleet file that changed something else sent a line back

**Found by.** A tester of the core, a model that had written none of the code.

**How it showed.** v2 was in a second run for a skipped line, while v3 was promoted on another. A change of retention then added that other line to
v2's run, and it went back to v2 with no wave and no word.

**Cause.** Every fleet file and merge laid the rollout over the fleet anew, and any line that its scopes named could join, whatever had kept it out at
the start.

**Fix.** Only a line that had no version before this file may join, and only if it has not had the files, would not go back, and its plant has not
rolled them back. None joins in a merge.

**Test.** `TestOnlyALineThatTheFleetFileAddsJoinsARunningRollout`, which failed first.

**Cost.** A line that gets a running rollout's tag stays out of it. Starting the file again afterwards brings it the version, through a gate.
