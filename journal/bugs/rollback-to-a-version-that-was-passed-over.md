# A line came to serve a version that its references had made it pass over

**Found by.** A model that tested [an earlier fix](line-that-was-off-serves-unscored.md) on real processes. The spare and `--to` came from reading.

**How it showed.** A line missed the rollout of a blind v2, and rightly stayed on v1. Then:
- It took v3 and v4, both were rolled back, and it ended on v2, passing defects while status called it current.
- Or one node got a new disk. It booted on v2, or fell back to it from v3, and its mates followed.
- `rollback v3 --to v2` said that the line would serve v2, and the line went to v1.

**Cause.** Only each node's disk knew of the passing over, and only the choice among versions on that disk looked at it. HQ did not know, so at
v4's promotion it kept v4, v3 and v2 and dropped v1. No rule on the node could have mended that.

**Fix.** Nodes report the versions that they pass over, and HQ commits `Release.PassedOver` in the line's list of good versions. It clears that
when the line serves the version. All who choose a fallback read this one fact:
- A node leaves such versions out if its plant has another that may work. This replaces the two passes in `Holdings.best`.
- An agent keeps the other fallback in its cache, and HQ does not count the version among the three that a line keeps.
- `--to` sees that the line is not on the version, gives it a new place that nothing holds, and names the lines whose references it overrules.

Until the plan has it, as in a plant that is cut off or while the line still scores, a node also avoids what its agents say is held. The node's
own list stays, since it must work with no agent, and it is the source of the report.

**Test.** `TestARollbackFetchesASoundVersionBeforeOneThatWasPassedOver` and `TestASpareDoesNotBringItsLineAVersionThatItsReferencesHold` were
expected to fail. The second moved from the agent's rules to the node's, since the spare now never serves the version. The tests in
`hq/tracker/passed_over_test.go`, and `TestALineOnNewDisksFallsBackPastAVersionThatItHadPassedOver` on processes, were written with the fix.

**Cost.** An epoch for each passing, a field in plans and one in reports. Release 2 drops both, and behaves as before. A rollback may have to copy
the sound version from an agent, and marks its verdicts meanwhile. If the plant has only the passed-over version, a node still takes it, because
a download may never come.

**A rollout of the line's own version.** Another model found that sending the fleet back to v1 put such a line on v2, in the shadow wave. Agents leave the
candidate out of the good versions, so they took v2 for the line's and held nothing. The node now obeys the plan's mark by itself in that case
(`TestARolloutOfALinesOwnVersionBringsItNoneThatItPassedOver`). That needs HQ to have heard of the passing before the rollout reaches the line.

The same model had three more ways onto such a version. The mark alone closed two, a dead node's last statement and a damaged file. In the third,
`rollback v1 --to` a version that had passed no gate left the line out, since v2 counted as its way off. Such a line now counts as stuck
(`TestARollbackBringsANewVersionToALineThatHasPassedOverAllOthers`, which failed before). That did not pass the tester's script, which
rolls back as soon as status shows the passing. Committing the mark at HQ's next step, and not within 2 s, did not either, and was undone. Now the
reports count too, and a node saves an agent's word as soon as it has it, since the rollback ends the trial. A node that still has a version waits for
the named one, marking its verdicts (`TestANodeWaitsForTheVersionThatARollbackNamedBeforeItTakesOneThatWasPassedOver`).

**One node still ended the trial,** as two more models showed. A node that lost power twice in its load gave v1 up and booted on v2, and its mates followed.
It now keeps trying a version that works on a running mate, and a node on a marked version no longer stands for its line while another is not on one. And a
node whose version was withdrawn while it scored a newer one stood for that one. It now stands for none that is newer than what it served.
`TestANodeWhoseVersionWorksOnAMateTakesNoneThatWasPassedOver` and `TestOneNodeDoesNotEndItsLinesTrialOfAMissedVersion` failed before, and the scripts pass.
The cost is that a node on which the line's version never loads stays out of service while a mate runs.

**The history blamed references for a version that was only skipped,** a tester of this fix found. The mark is right there, since an unscored version may
be blind. Only the words changed, to "unscored or fell short". HQ cannot tell which.

**Still open.** A spare that starts before the agents have heard any mate, on a line that has yet to pass the version over, looks like the first node
of a new line. It takes the newest good version unscored (`TestASpareThatStartsAloneBringsItsLineNoUnscoredVersion`). The second idea below would end that.
The agents now [remember what each line ran](lone-spare-takes-an-unscored-version.md), which leaves only agents that have lost that too.

**Weighed, and not built.**
- Dropping the version from the line's list needs no new field. But a node also moves past versions that it has merely not scored yet, and
  a line whose older version is then withdrawn would have none.
- Marking every line that missed a rollout, at the promotion, needs no report. But each new line would then boot on an old version first,
  references or not, and each return of a line would cost an epoch.
