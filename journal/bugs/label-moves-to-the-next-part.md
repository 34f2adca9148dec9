# A label for an id's first part went to its second

**Found by.** A model that tested the clients, on real processes.

**How it showed.** A station's counter restarted while its node, or one agent, was off the LAN. Findings on the first parts, without `judged`, ended on the second, good parts, whose true labels were then ignored.
With the agent cut off, `plant labels` had even said that it refused them: that agent kept them before it found no second disk, and the other refused them.

**Cause.** An agent that may lack records stores such a label without its part's time, so that it can be taken back. Once taken back, it looked like a label that had come ahead of the second part's record.

**Fix.** The stored label says that its id had a part already, and then fits no part of an id that has several. Both agents read that alike, in any order.
An agent that [hears nobody](cut-off-agent-answers-the-lab.md) also keeps no label.

**Test.** `TestTheLabelsOfAnIDsFirstPartGoToNoLaterOneThatASilentNodeHas` failed before.

**Cost.** Such a label that was meant for the second part counts for neither, although it got 200. It would have been refused had the node answered. Status counts it as fitting no part.
A machine of release 2 drops the mark from a label that it passes on.

**Weighed.** Barring a label at the moment that it is taken back would leave it to the second part at an agent that has both records first.

**On real processes** the tester's script failed before and passes now. In the first seconds of a cut the agent still keeps a label that the other refuses, so `plant find` lists it. It counts for neither part.
