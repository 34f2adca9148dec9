# A hundred rollbacks at once stopped lines

**Found by.** A model that tested the core, and had written none of it.

**How it showed.** A line that lists 100 other names gave no verdict for 6 and 8 s. A larger lab left about 12,400 parts unjudged. Thirty at once, or a hundred in turn, passed.

**Cause.** Each rollback makes a stop order, which stands until HQ commits it. Profiles showed two places that weighed every order against every other, whatever their model names.

- `Fence.Suspended` took 96% of a node's processor time and 83% of an agent's. Both ask it for every name at each step, under their locks.
- For each copy of each request, `State.anticipate` decided all standing orders again, under the lock that the leader needs to commit them. That was 10 of the leader's 17 s, and collecting its garbage was 4 more. So orders stood for longer, and there were more to weigh.

**Fix.** `Suspended` first looks for an order that names the version or its files. If there is one, it works out once what the line has left, and strikes from that. `anticipate` passes over the orders for other names, as the leader already does. The scans that are left copy no orders, which made `Withdrawn` about ten times as fast beside 100 suspensions. No decision changes.

| The 100 rollbacks, with all processes on three cores | Before | After |
|---|---|---|
| Commands that exit 0 | 6 | 100 |
| Longest time without a verdict | 18.9 s | 0.1 s |
| Processor time of the busiest replica, agent and node | 17, 8 and 14 s | 3, 2 and 1 s |

**What is left.** The larger lab has two plants, nodes of 30 slots, and about 90 promoted versions. With its 11 processes, the cameras and the 100 commands on three cores, nodes still held parts for up to 15 s, against 60 s before. The lines came back within half a minute, and no longer stayed stopped. In three runs 14 to 64 commands exited 3, the 64 beside other tests on those cores. A node used 3 to 4 s of processor time in those 30 s, so it seems to wait for cores. That was not checked on more of them. A node's step still takes time in names times orders.

Another model, as a tester, rolled back 250 versions of one name at once, on three cores of a busy machine. About 240 commands exited 3 after 20 s, and a rollback of the serving version took 13 to 16 s to act. The line kept judging, while release 4 fails as many and stops it for 10 s. Four at a time, all passed in 8 s. `anticipate` still decides every standing order of the same name again for each copy of each request: 86,380 allocations beside 250 orders, against 106 alone. No fix was tried. With 250 different names, 196 commands exited 3 in one run, which was not profiled.

**Test.** `TestTheSuspensionsOfOtherNamesAreNotWeighed` and `TestARollbackDoesNotDecideTheOrdersForOtherNamesAgain` count allocations. `TestSuspendedAgreesWithItsDefinition` compares the new code with the old on 20,000 random memories. `TestARollbackDoesNotDecideTheOrdersForItsOwnNameAgain` counts allocations for one name, which [release 6 has mended](../many-rollbacks-at-once.md).

**Cost.** None.
