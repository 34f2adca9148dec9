# After 50 restarts, a node's expired records were counted again

**Found by.** A model that tested the plants' data and the gate, on real processes.

**How it showed.** A version had passed 5,040 parts. After 55 restarts of the node and the end of retention, its report had about twice that.

**Cause.** An agent forgets all but 50 expired boots of a node, and a node keeps 500. At its next start it shipped the forgotten ones as news.

**Fix.** The history keeps the bare numbers of up to 1,000 forgotten boots a node. Receipts tell the node not to send them, and their blocks are turned away.

**Test.** `TestForgottenBootsAreNotCountedAgain`, which failed before.

**Tried or weighed.** The obvious fix was to keep 550 whole boots. By our estimate that is over 30 MB of history for 200 nodes, which is saved and sent to the other agent at every change. The numbers take a tenth of that or less.
