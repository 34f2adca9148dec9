# Retiring a line made `quality` report minus 650 defects

**Found by.** A model that tested other fixes on real processes. Release 2 does not have it.

**How it showed.** A version was promoted on two labelled lines, and one was retired. The promoted stage then had -650 defects and no rates.

**Cause.** A plant takes a line that has left out of its running sums, so that the watch no longer decides by it. HQ's log books each move of the sums as that minute's gain. So the line's defects from the rollout were taken from a later period.

**Fix.** The tally already counts the lines that have left, for the fleet's watch. When that count changes, the log books no move of the sums.

**Test.** `TestALineThatLeavesOrReturnsMovesNoPeriodsFigures` failed before the fix.

**Cost.** The other lines' defects of that one update, about a minute, are missing from the figures. The tally cannot tell them from the line's.

## Corrections

**Found by.** A tester, a model, saw negative counts again. The gate's owner, a model, found the way to them. Release 2 has it too, and its manual excused it.

**How it showed.** On real processes, 100 rejects were labelled defective in a rollout, and 30 of them were corrected to good after the promotion. The promoted stage had -62 weighted defects, also with `--every all`.

**Cause.** The log books each move of a plant's totals in the minute in which it came, and a correction, a second look or new weights make them fall.

**Fix.** A query takes each fall out of that plant's latest earlier periods of the version that have enough, and so keeps the sums. The log stays as it was, so older logs are mended too, and replicas of both releases still agree.
The same script then gave 0 for that stage, and took the 30% from the rollout's row.

**Test.** `TestAFallIsTakenFromThePeriodsThatCountedIt` and `TestAFallInASecondRolloutIsTakenFromTheTimeBetweenTheTwo` failed first. A first try went by series and not by time, and failed the second.

**Cost.** Earlier rows can change, and which period gives the defects back is a guess.

**Still open.** In that run the promoted stage had 97% false rejects for both versions, before the fix and after: its only good parts were the corrected rejects. They belong to the period of their first label.
Totals carry no time, by design, and a rise in good rejects looks the same whether it comes from corrections or from new labels beside them, so moving it back would be a guess that can hide a true rise.
No fix was built. `TestAPeriodOfOnlyCorrectionsShowsNoRiseInFalseRejects` is expected to fail.
