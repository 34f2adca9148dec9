# A dead node blinded its line's watch, and status called the line watched

**Found by.** The owner of the plants' records, a model, in a test of the gate.

**How it showed.** One camera sent its frames to one node only, and that node died. Half of 6,000 labelled defects then seemed lost, with no alarm and no word in status.

**Cause.** While a node is behind, a miss on a part with fewer views than usual proves nothing. That is right, since the node may be cut off and hold the reject. But the labels still
counted as watching the line.

**Fix.** A line with ten such lost defects, net, is listed as unclear. Where one of its nodes is down, status says to bring that back or put it in maintenance.

**Test.** `TestALineThatADeadNodeBlindsIsNotCalledWatched`, which failed first, and `TestStatusNamesADeadNodeThatKeepsALossFromBeingProven`, written with the fix.

**Cost.** None. A node that answers, but whose records are stuck, gets the words about second looks.
