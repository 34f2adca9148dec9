# One bad bit in its list of revocations kept a replica from starting

**Found by.** A tester of the core, a model that had written none of the code, on real processes.

**How it showed.** The replica exited at each start, for damage in `ended.json` or `trust.json`.

**Cause.** Both were read like keys, although the replica itself keeps rewriting them.

**Fix.** `trust.json` is written anew from the plan key. A damaged `ended.json` becomes a list that is marked as partial. The replica then takes only tokens from `hq admin-token`, until a peer has given it a whole list or HQ is open.

**Test.** `TestAReplicaMendsItsListsOfRevocations`.

**Cost.** Such a replica takes no token until a peer has given it the list, or HQ is open. A field in `ended.json`, which release 4 ignores.
