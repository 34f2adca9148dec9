# A line that was built during a cut counted as not built

**Found by.** A tester of the operator's tools, a model that had written none of the code.

**How it showed.** Its nodes enrolled at their own agents. `rollback --wait` said that no node ran the version, and a fleet file dropped the line
without `--retire`.

**Cause.** HQ took every node that it had not enrolled for unbuilt.

**Fix.** The rule for [forgotten plants](rollback-leaves-out-a-forgotten-plant.md) already covered the wait. For a fleet file, such a node is idle
only if its plant never had a join token for nodes.

**Test.** The last steps of `retire_silent_node.txtar`. Their first form failed before the fix.

**Cost.** Dropping an unbuilt line or plant needs `--retire` once the plant has been given a join token.

**Tried and dropped.** Taking the node for idle while its plant's report is fresh. The tester's script still failed: a report is fresh for 20 s, and
the line was built in less.
