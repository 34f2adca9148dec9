# Scoring references crashed a line's last serving model

**Found by.** A model that tested the core.

**How it showed.** Three images that crash the good version stopped five of five lines of two nodes, each for one load.

**Cause.** A node with no free mate was still given any image that the candidate had survived. The second agent, which knows no lease, handed the same image to the mate while the first node reloaded.

**Fix.** The rule is now the node's own, so it holds whichever agent asks: with mates in service and none free, its serving model gets no reference.

**Test.** `TestALinesLastNodeGivesItsServingModelNoReference`.

**Cost.** Scoring waits for a dead mate, until it is back or in maintenance, and says so after 30 s. A line of one node keeps the risk, so `TestALineOfOneNodeJudgesOnAfterAReferenceThatCrashesItsServingModel` is expected to fail.
