# Cancelling a rollout made HQ's watch withdraw an equal model

**Found by.** The gate's owner, a model, who followed a lead about retired lines in the code.

**How it showed.** A version was good on one line, and equalled the old one there. A second rollout took it to another line, where it was better, and was cancelled. When the first line's labels came, HQ withdrew
the version: "of 38 labelled defects it missed 111 that the old one caught, and caught -26 that the old one missed". `kestrel quality` gave it a recall of 0%. A smaller run had the wrong figure, and no withdrawal.

**Cause.** A plant's totals of a version are the sum of its watches, and a rollout's watch goes whole once no line has that rollout. HQ ignored the smaller totals until they had as many labels again,
and then took the difference between two unrelated samples for news. Meanwhile its watch was deaf to that plant. Skipping or retiring a rollout's last line in a plant did the same. This is the fourth bug in which a total that can fall was read as evidence.

**Fix.** The totals name the rollouts that the plant's lines have the version by, and the epoch of that plan. When one is gone, HQ starts that plant's totals again, passes over that step as it does
when a line leaves, and ignores an agent that still has an older plan.

**Test.** `TestACancelledRolloutTakesNoGainsFromTheWatch` fails with the restart taken out. `TestAVersionsTotalsNameTheRolloutsThatTheyHold` was written with the fix. A script on real processes failed before and passed after, one run each.

**Cost.** Each such restart takes up to a minute of all plants' labels from HQ's watch, and that plant's minute from `kestrel quality`. Agents of release 2 name no rollouts, so their totals are taken as before.

**Tried and dropped,** on paper. A count of ended rollouts, kept by each agent, differs between two agents once one has been rebuilt, and HQ would then pass over nearly every step.
The rule for an agent that has lost its disk waits 30 s, and one large label file is faster.

**The same mistake elsewhere.** Totals also fall when a plant loses all of its records. They too caught up with other labels, and the difference was news.
HQ now passes over the step in which an agent overtakes the totals after 30 s or more with fewer labels. `TestTotalsThatHaveCaughtUpAfterTheLossOfAllRecordsAreNoNews` failed first; this was not shown on processes.
An agent that catches up within 30 s of a fall, or of a new leader's start, is still taken at its word. A slow refill now costs the watch that one step.

**A catch-up that HQ does not hear.** The 30 s missed a fast catch-up, a new leader, and a plant that was cut off all the while. Each start of an agent, and each rebuild of its counts, is now a run with a random name,
and a version's totals say with how many labels the run began. If that is fewer than the agent last had, or than HQ has committed, HQ passes over the step in which the run overtakes the totals. It does not if the run
first comes to the very same labels and sums, as after a refill. `TestTotalsThatCatchUpWithinSecondsAreNoNews` has six ways, `TestARestartThatLosesNoLabelCostsTheWatchNothing` the opposite, and
`TestAVersionsTotalsSayWithHowManyLabelsTheirRunBegan` the agent's half. The 30 s stay, for agents of release 2 and for two agents that do not hear each other.

The cost: an agent that starts behind, without its fellow, can cost the watch and `kestrel quality` one step. If the plant is cut off then, that step is its whole backlog. The plant's own watch has it.
A name for the plant's records, kept in the ledger's history, was weighed first. A restored backup would have brought the name back with it.

**A cancel during a cut.** The owner of the records, a model, tried the first fix on real processes. If the plant was cut off at the cancel, the step that HQ passed over was the whole cut, and `kestrel quality` had 1,150 of 2,150 labels.
A version's totals now carry the running rollout's share. When that rollout goes, HQ keeps its share and adds it to all later totals, so nothing falls and no step is passed over. Starting again is left for a rollout that had ended.
`TestARolloutThatIsCancelledDuringACutTakesNoLabelsOfOtherLinesAlong` was written with the fix. A line that leaves during a cut still costs the backlog: `TestALineThatLeavesDuringACutTakesNoDefectsOfOtherLinesAlong` is expected to fail.

**On real processes,** one run each. A plant lost all of its records during a cut, and came back with ten more labels than before. The earlier build counted 40 more lost defects for those ten, and the new one none.
Neither withdrew the version, since the script's defects came in bursts and counted as runs. So the wrong withdrawal itself was shown only in the tests.

**The first fix on real processes,** before the share was kept. Another model sent 2,150 labels across such a cancel, one run for each case. `kestrel quality` had 1,350 without the restart. With it, it had all of them: with no fault, with one agent paused over the cancel,
with HQ's leader killed five seconds after it, and with the rollout started again. Where the plant was cut off at the cancel it had 1,150, since the restart also dropped the labels of the cut. No run withdrew the version.
A tester, a model, then showed it on real processes in the one way that is left: the agents restart once more before the cut heals, so HQ never hears the run that began with nothing. Without that restart the same script passes.
`TestARestartDuringTheSameCutHidesNoLossOfRecords` is expected to fail.
