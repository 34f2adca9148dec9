# A plant with one agent acknowledged a label that was on one disk

**Found by.** A model that read the manual and the journal, and another that then ran it on real processes.

**How it showed.** With its nodes running but out of reach, the agent answered 200. After the loss of its disk, none of 50 labels was left.

**Cause.** `copyLabels` excused a failed copy whenever the plant had no second agent.

**Fix.** The excuse is deleted, so the sender gets 503.

**Test.** `TestALoneAgentAcknowledgesNoLabelThatIsOnOneDisk`, which failed before.

**Cost.** A plant with one agent takes no label while all of its nodes are off or in maintenance.
