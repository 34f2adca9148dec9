# Agents that could not hear each other showed HQ single labels

**Found by.** A model that read the manual and the journal for admitted faults.

**How it showed.** One agent told two stretches of ten labels. Three hours later the other told their hour, with twenty. The two sets differed by one label for another.

**Cause.** An agent could not tell whether the other was apart or dead. Beside a dead one it must let an hour's remainders out.

**Fix.** HQ's answer says how long ago the other agent last sent counts. If that was after its last answer to this one, this one works out no total of an hour or a day until it has copied the other again, or that one is revoked.

**A fix that failed.** Keeping those totals back whenever the other is unheard. With one agent dead, only [30 of 70 labels](../the-gates-leads.md#still-open) left.

**Still open.** If the other agent tells HQ and then dies, this one may never learn of that: it was cut off until HQ's leader had changed, or it restarts. HQ would have to commit the time of each report.

**Test.** The first case of `TestAgentsThatAreApartShowNoSingleLabel` fails with the fix taken out, and its last is still expected to fail. `TestAnAgentHearsWhenTheOtherLastSentCounts` and `TestOnlyAnAgentThatHasToldHQSinceItsLastAnswerCountsAsApart` have the two ends. It was not tried on real processes.

**Cost.** A field in HQ's answer. While the agents are apart, HQ's watch gets no label of a part that is over three hours old. The plant's own watch has them all.
