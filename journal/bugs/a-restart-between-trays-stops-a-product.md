# Restarting all nodes between trays stopped a product

**Found by.** A tester of the core, a model that had written none of the code.

**How it showed.** The second node ended when the first had loaded only one of two products. Up to 80 parts had no verdict.

**Cause.** A node that quits needed cover only for names with a part in the last 3 s.

**Fix.** As for [a rollback between trays](a-rollback-between-trays-unloads-every-node.md).

**Test.** A scenario of `TestChangeovers`: "a restart amid repeating trays costs no part".

**Cost.** A restart waits for the peer's other loads.
