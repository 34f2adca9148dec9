# A standby that got only broken frames gave up a sound version

**Found by.** A model that tested [an earlier fix](damaged-frames-send-a-line-back.md) on real processes. That fix had caused it.

**How it showed.** Four or five one-slot nodes, a station that asks them in a fixed order, and one frame in 20 cut short. Some 8 s after the swap, up
to three nodes were back on the old version, and the rollout stayed running.

**Cause.** A standby gets only the frames that the first node could not read. It gives up a version that has read none of ten frames in 5 s. From
its own parts it cannot tell a version that reads nothing from a station that sends it only broken frames.

**Fix.** Give it a frame that is known to be whole. A node that has failed on a frame sends its mates a copy of the next part that it judges, at most
every 0.4 s. That is the path which the last one-slot node already used. A mate whose version has judged a part refuses the copy. The copies go out
side by side, so that a frozen mate starves no other. This also covers frames of the wrong size, which had the same fault without the 5 s.

**Test.** `TestAStandbyThatGetsOnlyBrokenFramesKeepsAVersionThatItsMateJudgesWith`, which now plays both nodes. Its first form played the standby
alone, and told it of its mate's verdicts by a question that a mate at rest never asks.

**Cost.** At most one more frame to each mate for each frame that a node cannot read.

**Weighed, and not built.**
- Undoing the earlier fix leaves a node for ever on a version whose decoder lacks the camera's format.
- Counting only failed copies against a version misses the lines on which no mate sends any: split lines, and those with a two-slot node.
- Trusting a mate's word that it has judged with the version needs a new exchange, since mates talk only during a turn. It also misses a first node
  that a split keeps on the old version.
