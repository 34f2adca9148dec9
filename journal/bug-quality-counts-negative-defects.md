# Retiring a line made `quality` report minus 650 defects

**Found by.** A model that tested other fixes on real processes. Release 2 does not have it.

**How it showed.** A version was promoted on two labelled lines, and one was retired. The promoted stage then had -650 defects and no rates.

**Cause.** A plant takes a line that has left out of its running sums, so that the watch no longer decides by it. HQ's log books each move of the sums as that minute's gain. So the line's defects from the rollout were taken from a later period.

**Fix.** The tally already counts the lines that have left, for the fleet's watch. When that count changes, the log books no move of the sums.

**Test.** `TestALineThatLeavesOrReturnsMovesNoPeriodsFigures` failed before the fix.

**Cost.** The other lines' defects of that one update, about a minute, are missing from the figures. The tally cannot tell them from the line's.
