# Retiring one node of a split line freed the line from its gate

**Found by.** A tester of the core, a model that had written none of the code.

**How it showed.** A fleet file dropped the first node of a split line. The halves changed places, the wave required none of its nodes, and the
version was promoted with the whole line dead.

**Cause.** The halves went by each node's place in today's roster, and a wave that has begun can only lose required nodes. The halves of a line in
shadow had the same fault.

**Fix.** `Targets.Takers` records the nodes that run the candidate. It is fixed once the line has the candidate, and chosen anew only if none of them
is left at work. It is not in `Place`, which is compared and used as a key.

**Test.** `TestALineKeepsItsHalvesWhenItsRosterChanges`, which failed first for both kinds of half.

**Cost.** A node that is added to such a line keeps the old version until the rollout ends, or the line leaves the shadow.
