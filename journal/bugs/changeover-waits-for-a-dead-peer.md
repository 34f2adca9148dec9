# A changeover waited 20 s for a peer that had died in the first load

**Found by.** The short chaos run of CI, with seed 2. A model read its logs.

**How it showed.** A line of two changed to a product unannounced, while its second camera went on. One node began the line's first load of that model, and was killed 0.2 s later. The other refused the product's parts until its peer was back, 15 s on.

**Cause.** A node that serves another name takes a turn for a first load, since that may kill it. It gave a peer that fell silent in such a load 20 s to come back and say so. It also counted the peer as away for the other name's load time, which can be a minute. Neither wait asked whether parts were going unjudged meanwhile. The wait did end: the rule that keeps a line's last node from [a deadly fallback](a-deadly-fallback-takes-both-nodes.md) is only for a name that it serves.

**Fix.** While parts come for a name that no node serves, both waits end after 4 s of silence. systemd starts a killed node after 2 s, so a load that kills the process still costs the line one node. A name that some node serves, or that is only announced, waits as before. So does a line that has lost two nodes in the load.

On real processes with loads of 1 s, the first verdict now comes after 5.4 s. Release 4 took 21.5 s (one run each).

We did not drop the wait. A deadly model would then take every node at once, and with them the other camera.

**Test.** Two scenarios of `TestChangeovers` failed before: "a node that dies in a product's first load holds up a changeover for seconds" and "a product without parts waits longer for a node that died in its first load". "An unannounced name that kills nodes spares the running one on a line of two" guards the other side.

**Cost.** If such a load keeps a machine down for over 4 s, a second node tries it. That took 20 s before. On a line of two the other cameras then have no node either, until one is back.
