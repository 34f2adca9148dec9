# `quality` lacked the labels that had caused a rollback

**Found by.** A model that read the manual, the journal and the tests' history, and had written none of the code.

**How it showed.** Totals that reached HQ just after a rollback were refused, and a leader that died then took up to a minute of counts with it.

**Cause.** Agents dropped a release's counts with the plan that ended it, and HQ summed its tallies up at once. A plant that first reported after that was taken for a repeat of release 3's counts.

**Fix.** Agents go on sending the plant's totals of a withdrawn version or cancelled rollout for an hour from that plan, and so send them all to a new leader. HQ keeps its single tallies for a week, so that a plant which was cut off can add to them.

**Test.** `TestTotalsThatArriveJustAfterARollbackEnterTheFigures`, `TestTheLastLabelsLeaveAfterARollbackOrACancellation`, `TestAPlantThatFirstReportsAfterAVersionHasEndedEntersTheFigures`.

**Cost.** An hour of further totals on the link, and a week of tallies in HQ's state. No rollback waits for either.

**Second look.** The list of ended releases was kept in memory. A model that tried the fix lost a cut-off plant's counts by restarting its agents just before the link healed. The list is now saved with the totals, and the hour runs on through a restart. A file of its own broke the tests that copy a ledger over another. `TestTheLastLabelsOfARollbackOutliveTheAgentsRestart`.

**What remains.** A plant that is cut off for over a week adds only part of its counts. If the leader dies before its next save, and all agents of a plant stay down for the hour, that minute is lost. An agent that went on for longer than its peer could work out a total that the peer has sent and forgotten, and so show single labels.
