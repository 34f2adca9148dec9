# A changeover waited 20 s or more for a peer that had died in the first load

**Found by.** The short chaos run of CI, with seed 2. A model read its logs.

**How it showed.** A line of two changed to a product unannounced, while its second camera went on. One node began the line's first load of that model, and was killed 0.2 s later. The other refused the product's parts until its peer was back, 15 s on.

**Cause.** A node that serves another name takes a turn for a first load, since that may kill it. It gave a peer that fell silent in such a load 20 s to come back and say so. It also counted the peer as away for the other name's load time, which can be a minute. Neither wait asked whether parts were going unjudged, or whether a further node covered the other name.

**A fix that failed.** We ended both waits after 4 s whenever parts came for a name that no node served. A tester, a model, gave that a deadly load and a restart after 5 s. Both nodes died, and the other camera lost 40 parts where it had lost none. The promise on lines says to refuse instead.

**Fix.** While such parts come, the waits end after 4 s if a further peer serves the node's other names. systemd starts a killed node after 2 s. The last node of a running name waits 20 s, and no longer for a load time.

So the case that chaos met still waits, and that is a limit. A node cannot tell a power cut from a deadly load until its peer is back, and the wait only chooses which of the two costs parts. The check was wrong to demand the load. It now excuses 25 s, only if a fault took the peer during the changeover, no node has judged that name, and the last node is judging another.

**Test.** Two scenarios of `TestChangeovers`: "a node that dies in a product's first load holds up a changeover for seconds" and "another name's last node waits 20 s for one that died in a first load". `TestOnlyARunningNamesLastNodeMayWaitForAPeerThatDiedInAFirstLoad` bounds the excuse.

**Cost.** On a line of three, a deadly load that keeps its machine down for over 4 s takes a second node. On a line of two, one that does so for over 20 s still takes both.

A model that did not write the change checked the tests. It calls chaos's check weaker by those 25 s, and found that no test fails if the wait of 4 s is left out.
