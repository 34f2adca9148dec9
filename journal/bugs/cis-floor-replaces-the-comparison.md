# CI's own floor replaced the comparison, with no approval

**Found by** a model that tested access, on real processes. With `min_recall: 0.01`, a line of one-slot nodes went from a recall of 0.99 to 0.6.

**Cause.** `Waiver` compared each limit with its default, and a floor is stricter than none, unless it is all that a line has.

**Fix.** A file needs approval if HQ would refuse its waves without the floor. The tester's leads had the same cause, and are mended too: a lower `max_reinspect_share` needs approval, and CI's own `confidence` withdraws no version that has been good. The tests are in `lax_test.go`.

**Cost.** Where some plant cannot compare, each of CI's rollouts waits for an approval.
