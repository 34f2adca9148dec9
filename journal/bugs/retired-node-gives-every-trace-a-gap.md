# A retired node gave every later trace a gap

**Found by.** A model that tested the fix for [plants that are put back](trace-is-whole-after-images.md), on real processes. That fix caused it.

**How it showed.** A node was retired in good order, and later both agents got new disks. From then on a trace of that time's version exited 3 with a gap for all nodes, however late its `--from`.

**Cause.** The agents look for the last start of a retired node too. Its records never come again, and the gap of a missed start ended only at an epoch.

**Fix.** That gap ends when the node's own does: at the time by which an agent had a plan without the node. An agent that was put back from before the retirement learns of it anew, so that time is after all that was undone.

**Test.** `TestTheGapOfARetiredNodesMissedStartEnds` failed before.

**Cost.** None known. Up to that time the gap still names all nodes.
