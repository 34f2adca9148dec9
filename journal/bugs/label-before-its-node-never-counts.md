# An acknowledged label never counted if it came while its node was down

**Found by.** A model that read the manual and the journal for admitted faults, and ran this one on real processes.

**How it showed.** After an orderly shutdown, 0 of 20 labels without `judged` were matched.

**Cause.** The node's earlier run was dated only by the start of its next, which came after the label.

**Fix.** Where no uptime orders the two, and an agent had measured that run's start, the agents' wall clocks decide.

**Test.** `TestALabelFindsAPartWhoseNodeStartsLongAfterTheLabelCame` fails with the fix taken out. The tester's script and its control pass.

**Cost.** A label for a run that no agent ever heard still stays unmatched. A mistyped label could go to a later part of such a measured run, if the clock of the agent that took it was ahead by more than the time between them, and the part's record came later still.

**Second look.** The first fix took only runs that had ended. Of 200 seeds of `TestTracesAndLabelsUnderRandomFaults`, three (88, 176 and 187) then left stored labels unbound beside their records. The wall clocks now decide for any measured run, unless the label's time lies in the future. `TestALabelOutlastsItsAgentsRestartUnlessThatOnesClockWasAhead` failed on the first fix.

**Tried for the run that nobody heard.** Letting the node's own clock decide takes out one condition, and matches those labels. It also gives a mistyped label to a later part if that clock was slow, as it may well be on a node that hears nobody. The two leave the same records, so the label stays unmatched, as its sender is told. `TestAMistypedLabelGoesToNoLaterPartOfAnUnheardRunWithASlowClock` failed on that try.
