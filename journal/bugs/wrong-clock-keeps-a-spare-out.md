# An agent's wrong clock kept a spare out of a cut-off plant

**Found by.** A model that read the manual for what it admits, and one that then ran the case on real processes.

**How it showed.** With the agents' clocks 31 days ahead, a join token of a minute's age was refused, and the line stayed stopped.

**Cause.** Tokens expired by the agent's wall clock.

**Fix.** They expire by HQ's clock at its last answer, plus the time that the agent has run since. That is saved every hour.

**Test.** `TestJoinTokensExpireByHQsClockAlsoAfterARestart`.

**Cost.** In a cut, each restart lengthens a token's life by the time switched off, and up to an hour. An agent on an empty disk that has never heard HQ still goes by its own clock.
