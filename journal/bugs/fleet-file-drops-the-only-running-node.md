# `fleet apply` dropped a line's only running node without `--retire`

**Found by.** A tester of the operator's tools, a model that had written none of the code.

**How it showed.** One of two nodes was dead, and a slip in the file dropped the other. While the plant was cut off, or the leader was new, the file
was taken, and the line stopped. A line that had lost only the plant's network could be dropped too.

**Cause.** One test, "not known to be idle", served both for the node that goes and for the one that stays, and a node that its agents did not hear
counted as idle.

**Fix.** A silent node is neither idle nor serving. A file that drops a node which may serve needs a mate that stays and is known to serve.

**Test.** `retire_silent_node.txtar`, which failed first, and `TestFleetFileStopsOnlyWhatItNamesOrIsIdle`.

**Cost.** Removing any node of a cut-off plant, or a line that has been switched off, needs `--retire`.
