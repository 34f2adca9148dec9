# A leader that was only late was deposed at each stall

**Found by.** A model that had written none of the code, and read the manual, the journal and the tests' history.

**How it showed.** On two shared cores, followers lost their leader every few seconds.

**Cause.** The election timeout was fixed at 300 ms.

**Fix.** A follower doubles it, up to 1.2 s, if it hears a leader within 2 s of giving it up. It halves it each minute. In one run each of `BenchmarkStalls`, 20 pauses of 500 ms caused 20 elections before and 1 after. Pauses of 1 s caused 20 and 3.

**Test.** `TestAFollowerBearsMoreSilenceAfterALeaderThatWasOnlyLate`.

**Cost.** For up to two minutes after such stalls, a frozen leader is replaced in up to 1.2 s. A killed one is replaced as before.

**Left.** [Elections on slow disks](elections-restarted-on-a-slow-disk.md) needed a fix of their own. We did not reproduce the lost streams, or the change of leader at 100,000 nodes.
