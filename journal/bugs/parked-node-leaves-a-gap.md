# A node with every name parked left a gap in a trace

A model suspected it from the code, and a test on processes showed it. A node started with no name in use, confirmed a rollback and died. The trace of the withdrawn version then exited 3, with a gap on that node.

**Cause.** The journal of records tells the agents a node's epoch only once the node may judge, since before that its disk may be old. It took the first change of a serving version as the sign. A node that loads nothing has none.

**Fix.** The rules say when the node has started. The same sign replaces "serves some version" where the journal says that a node has left a version which its plant rolled back.

`TestANodeThatHasLoadedNothingLeavesATraceCompleteIfItDiesAfterTheRollback`.
