# An agent's second question announced a corrected product again

**Found by.** A tester of the fixes, a model that had written none of them.

**How it showed.** One of two nodes was frozen, and a wrong announcement was corrected after 0.8 s. At 7 s the other node unloaded the right product for the wrong one, and 29 parts had no verdict.

**Cause.** [An earlier fix](ready-is-stale-beside-a-silent-node.md) asked whether a node was still ready with the call that also announces.

**Fix.** The second question names the models in a field of its own, and the node only reads. It answers at once: an answer that was held back would count as "loading", and the caller would announce again. A node of release 4 sees an announcement of nothing. The refusal says that the announcement has ended, where it would have said that the node has no model at all.

**Test.** `TestAskingANodeAgainAnnouncesNothing` and `TestACheckOfAnEndedAnnouncementIsRefusedAndRevivesNothing`.

**Cost.** A field between agent and node. The "ready" of a node of release 4 can still be 7 s old.
