# What one line's references said misled a preview, a new line and a neighbour

**Found by** the area's owners and a tester, all models, by reading. Each was then shown in the rules, not on processes.

| How it showed | Fix | Test, which failed first |
|---|---|---|
| A rollback's preview named a version that the line had passed over as its fallback. The answer to `--to` was right already | The preview goes past such versions | `TestARollbacksPreviewAndAnswerGoPastAVersionThatTheLinePassedOver` |
| A new line inherited its neighbours' mark. The mark also split the vote, so that the line got a minority's older version | The marks of references are dropped before the vote | `TestANewLineInheritsNothingThatItsNeighboursReferencesSaid` |
| A returning line's references withdrew another line's only version | The line only passes it over, if that other line is in its plant | `TestAReturningLinesReferencesWithdrawNoOtherLinesOnlyVersion` |

**Cost.** In the last case the version stays in service on the other lines, and only status and the history tell of the loss.

**Second look.** A plan does not show other plants' lines, so those still lost their only version. HQ, which sees them all, now leaves such a rollback in its plant, like an operator's,
and the alert for those calls a person (`TestAReturningLinesReferencesLeaveAnotherPlantsLineItsOnlyVersion`, which failed first; in the rules only). That plant's other lines lose the version, and no webhook
tells of it. Naming such versions in every plan would spare them. We weighed that on paper: it takes a pass over the fleet for each plan, or one more field in the state.

**What was left.** A line that was left with only a passed-over version served it
unmarked: the mark may mean no more than unscored, and HQ clears it once the line serves the version. That was [mended later](last-resort-is-not-marked.md).
