# The agents disagreed for good on which label came first

**Found by.** A model that tested the plants' data and the gate, and one that checked a record of requests against the promises, on real processes.

**How it showed.** Opposite labels went to the two agents while they were apart. Each let its own stand, so the gate got two different counts.

**Cause.** The first label was the first to arrive at each agent. A label's key also left out its time, so an agent that had a later copy turned the earlier one away.

**Fix.** Labels are a set, ordered by `received` and then by value. A repeat takes its original's time, and any other label a time after those that the agent knows. An agent that has just started holds a batch for up to 3 s to copy the other's labels, and then fetches the nodes' copies.

**Test.** `TestAgentsThatWereApartAgreeOnTheFirstLabel` and `TestAnAgentThatStartsAloneFetchesTheNodesCopiesBeforeItTakesLabels`, which failed before. `TestBothAgentsGetOneResultFromTheSameFacts` shuffles, repeats and delays views, labels and corrections under wrong clocks, for 500 seeds; it was written with the fix.

**Cost.** Two agents that are apart, one with a wrong clock, agree but may keep the later label. A label that both agents take is stored twice and counts once. An index from before this change keeps its old counts for parts on which the agents had disagreed.

**What no fix can show.** Let agent 1 take NOK at 9:00 by its clock, and agent 2 take OK at 8:30 by its own, with no message between them. If both clocks are right, OK came first. If agent 2's is an hour slow, NOK did. The two agents hold the same bytes either way, so any rule is wrong in one of them, and the same goes for two corrections. Dating labels by a node's clock, or by the clocks' difference once the agents meet again, was weighed and not built: each is wrong if that clock was set in between, as it is when a time server comes back with the network. `TestTheFirstLabelStandsAlthoughTheAgentsAreApartAndOneIsSlow` and `TestTheLastCorrectionStandsAlthoughTheAgentsAreApartAndOneIsSlow` stay expected to fail.
