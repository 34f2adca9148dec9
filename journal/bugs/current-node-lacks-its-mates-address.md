# A node that was current called nobody after a power cut

**Found by** a model that read the history of the tests. Three had been made to wait for the nodes' files.

**Cause.** A new node showed as current while the other nodes' addresses were only in its memory.

**Fix.** It is pending, with the cause `saving_addresses`, until its disk has some address and that of each line mate that it knows. It judges meanwhile. Waiting for every node of the plant would make 200 nodes report twice for each newcomer.

**Test.** `TestANodeThatWasCurrentFindsItsMateAfterAPowerCut`, which was an expected failure. The tests of cold starts are as they were before the wait.

**Cost.** A new cause, which an agent of release 4 leaves out. The address of a node that came in the last second before a power cut can still be lost. No fix can end that, since a write takes time. It breaks no promise: the node reports `saving_addresses` from the moment that it knows of the peer, and one that reaches nobody gives no verdict.
