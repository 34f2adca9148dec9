# Late second looks made HQ withdraw an equal model

**Found by.** The gate's owner, a model, from reading. It was then shown in a test of the gate.

**How it showed.** A version lost 200 defects and gained 200. Of each kind, 30 got their second look some minutes after the rest, in two files. HQ withdrew it on the file with the lost ones, whichever came first.
So it did with a version that lost a tenth of the defects where its file allowed 30%.

**Cause.** A defect that waits for a second look counts only once it has it. A plant then runs its detector again from that part's window. HQ has only the totals, and took the 30 for news: the gamblers who
had joined since won on them, and had paid for none of the gains or the tolerated loss that came with them.

**Tried and undone.** HQ noted how many of the waiting losses had been made up for while they waited. It excused losses that a step only confirmed up to that, plus the gains that still waited. The test passed, and on the bench
the watch was up to 9% slower. But a tester, a model, found on real processes that gains which never get their second look wait for ever, and so excused new losses at every step. HQ kept a version with 90 confirmed losses and no gain,
which it had withdrawn in 4 s before. That needs no fault, so it is worse than the bug. The bench had not shown it, since there every second look comes. Letting each waiting gain excuse a loss only once was not tried.

**Test.** `TestLateSecondLooksAreNoNewLossAtHQ` is expected to fail.
