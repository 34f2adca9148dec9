# A part that was in hand at a freeze did not wait for the agents

**Found by.** A tester of the core, a model, on real processes.

**How it showed.** A node was frozen for over a second while it scored a part. On a good version that had been rolled back meanwhile, it gave that version's verdict, unmarked.
On a candidate it answered 503, although it was its line's last node and judged the next part.

**Cause.** Only the start of a request waited for the thaw. A thawing node has no duty, and the stamp took that for a switch of version.

**Fix.** A part also waits for the thaw before its first opinion and before its stamp.

**Test.** `TestAPartThatWasInHandAtAFreezeWaitsForTheAgentsWord`, which failed first.

**Cost.** Such a part, late already, waits up to half a second more if no agent answers. A freeze between the stamp and the answer's last byte cannot be caught.
