# A candidate never loaded on a line that mixed trays

**Found by.** A tester of the core, a model that had written none of the code.

**How it showed.** No node had a candidate after two minutes, although it loads in 15 s.

**Cause.** Between trays its claim lapsed, and the other name's second opinion took the slot.

**Fix.** As for [a rollback between trays](a-rollback-between-trays-unloads-every-node.md).

**Test.** A scenario of `TestChangeovers`: "a candidate loads amid repeating trays".

**Cost.** None beyond that.
