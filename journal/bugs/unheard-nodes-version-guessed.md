# A new leader guessed what a cut-off plant served

**Found by.** A model that tested the pages.

**How it showed.** The version that a cut-off plant judged with was "on 0 nodes", and was not offered for rollback.

**Cause.** A node without a report was presumed to serve what it should.

**Fix.** Both guesses are deleted. Counts say "as far as is known" while a node is unheard, and the chooser then lists every version that has served.

**Test.** `TestTheChooserGuessesNoUnheardNodesVersion`, `TestAPreviewCountsNoNodeThatTheLeaderHasNotHeard`.

**Cost.** The preview no longer predicts that an unheard node will refuse. It names the node as out of reach.
