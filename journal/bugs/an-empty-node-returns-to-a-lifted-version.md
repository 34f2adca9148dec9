# A node on an empty disk returned to a lifted version alone

**Found by.** A tester of the core, a model that had written none of the code.

**How it showed.** A hold was lifted in a freeze, and the plant was cut off. A node on an empty disk gave unmarked verdicts with the version, while its peer stayed on the baseline.

**Cause.** Only each node's own memory said that the line had yet to return. A node that was off during the hold lacked that too.

**Fix.** A lift stamps its epoch on the line's release (`Release.Lifted`), and the next take clears it. Until then a node needs a lease to serve the release unmarked. A line whose nodes could never leave it gets that lease even in a freeze, since nothing moves.

**Test.** `TestNoNodeReturnsToALiftedReleaseBeforeItsLine` and `TestAfterALiftALineMustTakeItsReleaseAgain`.

**Cost.** An optional field in the plan and in a node's state, which release 4 ignores. A line's return costs the fleet an epoch. A node that has missed the whole hold falls back, or marks, until its lease comes.
