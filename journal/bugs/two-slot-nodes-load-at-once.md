# Two-slot nodes all loaded a version that only a one-slot mate had tried

**Found by** an owner of the area, a model, by reading [an earlier fix](only-serving-node-loads-beside-its-version.md). It was shown in a node's rules, not on processes.

**How it showed.** A one-slot node loads v2 and stays out to score. Its two-slot mates all load v2 at once, and if it does not fit beside v1, the line has no node.

**Cause.** The earlier fix asked whether the node is the line's only one with two slots. The question is whether any such node has loaded the version.

**Fix.** On a line that has a one-slot node, a two-slot node takes a turn for its first load unless a two-slot mate has said that the version works.

**What else that changed.** A waiting node dropped its claim whenever a mate was leaving and the version had loaded somewhere. Two that now ask at once would both have dropped it, and both asked again.
It now does so only for a mate that is out of service, which is what that rule was for, and the roster's order breaks the tie.

**Tests.** `TestTwoSlotNodesDoNotAllLoadWhatOnlyAOneSlotMateHasLoaded` was expected to fail. `TestTheEarlierOfTwoSlotNodesThatAskAtOnceKeepsItsClaim` holds the tie.

**Cost.** One more load in a row on such lines. An agent's word that a version has loaded does not say on what kind of node, so two-slot nodes that cannot call each other each need a turn.
A version that kills two-slot nodes is tried by each in turn, always while a mate stays.
