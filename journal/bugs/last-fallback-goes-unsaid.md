# A line's last fallback was withdrawn without a word

**Found by.** A tester of the pages, a model that had written none of the code.

**How it showed.** Rolling back an old version swapped no node. After the next rollback a line had nothing to fall back to, and went on judging with
the bad version.

**Cause.** Only lines that ran the version, or had no good one left, were named.

**Fix.** Both confirmations and both commands name the lines that keep their version and lose the only other. Nothing is refused, since that could
delay a rollback.

**Test.** `TestARollbackNamesTheLinesThatLoseTheirLastFallback`, which failed on the code before the fix, and
`TestControlRoomConfirmsARollbackWithItsTwinsAndLostFallbacks`.

**Cost.** None.
