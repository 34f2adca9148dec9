# Replacing the agents as the manual said lost references and labels

**Found by.** A model that tested the plants' data and the gate, on real processes.

**How it showed.** Status stopped saying "copying" while images were still being copied, and never said it for a new agent that could not reach the other. The operator then replaced the second agent.

**Cause.** The warning was a timer on a running pull.

**Fix.** An agent is copying from each start until it has read the other's logs to their end and its library is whole, and again during any backlog. The lab's `AwaitWhole` waits for that.

**Test.** `TestAnAgentIsCopyingUntilItHasHadAllThatTheOtherHas`, which failed before. The library's part is wired in `site.go`, and only the tester's script on real processes shows it.

**Cost.** Status warns for a moment after every start, and for as long as the other agent stays dead after one.
