# An agent that had been away gave up the records that the other had deleted for room

**Found by.** A testing model left the lead, and another model showed it in a test of the package.

**How it showed.** Its trace had 0 of 90 passes and named them as expired, although the node still had them all.

**Cause.** It merged the other's history before the nodes had shipped.

**Fix.** If that history has a deletion for room, it first asks the nodes, for as long as that brings any of those blocks. An agent on a new disk does not, since it would publish them all to the MQTT broker again.

**Test.** `TestAnAgentThatWasAwayTakesFromTheNodesWhatTheOtherHasDeletedForRoom` failed before.

**Cost.** That pull waits for the nodes, and up to 4 s a round for one that hangs. An agent of release 4 does not say that it has deleted for room.
