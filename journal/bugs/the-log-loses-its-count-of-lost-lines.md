# The log lost its count of lost lines

**Symptom.** One `go test ./internal/node ./internal/platform/...` hung for nine minutes on a busy machine, and over 30 reruns passed.

**Cause.** The line that says how many lines were dropped went through the same bounded queue. If that was full again by then, the line was dropped too, and counted as one. So a log that stayed slow owned to almost none of its losses. The metric was right.
`TestABlockedLogHoldsNobodyUpAndOwnsToWhatItLost` reads until the counts add up. It waited for ever whenever the writing goroutine got its first core after the queue had filled.

**How we knew.** By reading each test of those packages that waits without a limit. With that goroutine started 15 ms late, the test hung. The first hang left no stacks, so we cannot prove that it was this one.

**Fix.** The count may pass the queue's bound. `TestALogThatStaysFullStillOwnsToAllThatItLost` had 0 of 3 losses reported in full before it.
