# One extra reply gave every later part the previous part's verdict

**Found by.** A tester of the path from a camera's frame to its verdict, a model that had written none of the code.

**How it showed.** A runner answered one part with an error and then a score. With good and defective parts in turn, 50 of 50 defective ones were then
passed.

**Cause.** Whatever was in the socket was taken for the answer.

**Fix.** The node looks at the socket before it sends a part, and kills a runner that has written unasked. That alone is a race after a refusal,
because the check of the runner follows at once and can take the extra reply for its own. So if that check gets another answer than the warm-up did,
the node waits for twice the usual time and 100 ms, and looks again.

**Test.** `TestAReplyThatNobodyAskedForIsNoPartsVerdict` and the last fault of `TestARunnerThatAPartLeavesBrokenHasDiedOfIt`, which failed first.

**Cost.** One system call a part. A runner whose rounding varies pauses after each part that it fails. The protocol has no numbers for its messages,
so an extra reply that comes only after the next part has been sent is found at the first pause between parts, and not before.
