# A leader that was only late was deposed at each stall

**Found by.** A model that had written none of the code, and read the manual, the journal and the tests' history.

**How it showed.** On two shared cores, followers lost their leader every few seconds.

**Cause.** The election timeout was fixed at 300 ms.

**Fix.** A follower doubles it, up to 1.2 s, if it hears a leader within 2 s of giving it up. It halves it each minute. In one run each of `BenchmarkStalls`, 20 pauses of 500 ms caused 20 elections before and 1 after. Pauses of 1 s caused 20 and 3.

**Test.** `TestAFollowerBearsMoreSilenceAfterALeaderThatWasOnlyLate`.

**Cost.** For up to two minutes after such stalls, a frozen leader is replaced in up to 1.2 s. A killed one is replaced as before.

**The rest of the report.** [Elections on slow disks](elections-restarted-on-a-slow-disk.md) needed a fix of their own.

Once each replica lost both others, and once the leader seemed to change at 100,000 nodes. We have neither run's logs, so their causes stay unproven. A lab's replicas talk through one process, and a stall of such a process gives the first: `TestAStallOfTheWholeNetworkCostsOnlyTime`. The replicas then go on by themselves, with every change. Neither breaks a promise. No replica can tell a peer that is stalled for seconds from a dead one, so it must give that peer up.
