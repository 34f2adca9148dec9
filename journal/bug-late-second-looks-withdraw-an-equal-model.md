# Late second looks made HQ withdraw an equal model

**Found by.** The gate's owner, a model, from reading. It was then shown in a test of the gate.

**How it showed.** A version lost 200 defects and gained 200. Of each kind, 30 got their second look some minutes after the rest, in two files. HQ withdrew it on the file with the lost ones, whichever came first.
So it did with a version that lost a tenth of the defects where its file allowed 30%.

**Cause.** A defect that waits for a second look counts only once it has it. A plant then runs its detector again from that part's window. HQ has only the totals, and took the 30 for news: the gamblers who
had joined since won on them, and had paid for none of the gains or the tolerated loss that came with them.

**Fix.** HQ notes how many of the waiting losses were made up for while they waited. Losses that a step only confirms are excused up to that, plus the gains that still wait. The same holds for those that waited for a node's views.

**Test.** `TestLateSecondLooksAreNoNewLossAtHQ` failed first in its three cases of a sound version. Its fourth is a true loss, which is still proven.

**Cost.** Earlier gamblers pay twice for those gains, so the detector's evidence can only be lower than it was. On the bench, with second looks, HQ now stops a fleet that falls to 0.90 in 12.5 minutes, not 11.5.
With small labs it takes 48.5, not 44.5, which misses the target of 45, and 106, not 100, if those label half of `reinspect`. The other times to a stop in the realistic fleet did not move.
