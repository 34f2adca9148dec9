# Late second looks made HQ withdraw an equal model

**Found by.** The gate's owner, a model, from reading. It was then shown in a test of the gate.

**How it showed.** A version lost 200 defects and gained 200. Of each kind, 30 got their second look some minutes after the rest, in two files. HQ withdrew it on the file with the lost ones, whichever came first.
So it did with a version that lost a tenth of the defects where its file allowed 30%.

**Cause.** A defect that waits for a second look counts only once it has it. A plant then runs its detector again from that part's window. HQ has only the totals, and took the 30 for news: the gamblers who
had joined since won on them, and had paid for none of the gains or the tolerated loss that came with them.

**Tried and undone.** HQ noted how many of the waiting losses had been made up for while they waited. It excused losses that a step only confirmed up to that, plus the gains that still waited. The test passed, and on the bench
the watch was up to 9% slower. But a tester, a model, found on real processes that gains which never get their second look wait for ever, and so excused new losses at every step. HQ kept a version with 90 confirmed losses and no gain,
which it had withdrawn in 4 s before. That needs no fault, so it is worse than the bug. The bench had not shown it, since there every second look comes.

**Three more attempts,** by the gate's owner, a model, in a scratch copy. Each was fed totals with a true loss, minute by minute. None was kept, and so none went to the bench or to real processes.

| HQ's rule | 90 new losses, while 100 old gains still wait | 20 lost and 10 gained in each batch, whose second looks come a minute apart by kind | 10 lost in each batch, and 12 gains that second looks refute |
|---|---|---|---|
| As it is | Withdrawn | Withdrawn by 160 lost | Withdrawn |
| The undone fix | **Kept** | **Kept** after 4,000 lost and 2,000 gained | Withdrawn |
| Each waiting gain excuses one loss, once | **Kept** | **Kept** | Withdrawn |
| Gains count as they come, and the newest losses are confirmed first | Withdrawn | **Kept** | Withdrawn |
| No excuse, but a second detector on first labels must agree | Withdrawn | Withdrawn by 160 lost | **Kept** after 2,000 lost and none gained |

The first two attempts mend the bug's own test. But any excuse counts a gain twice for the gamblers who were there when it came, so a version that loses twice what it gains looks equal to them, and no newer gambler wins enough.
The third also fails the test's true loss. To be exact, HQ would have to know when the confirmed parts were judged, and totals carry no time. A sound version that is withdrawn is the lesser harm.

**Test.** `TestLateSecondLooksAreNoNewLossAtHQ` is expected to fail. `TestSecondLooksThatWaitHideNoTrueLossFromHQ` has the table's cases, and fails with each of its rules but the first.
