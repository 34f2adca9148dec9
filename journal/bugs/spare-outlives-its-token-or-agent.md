# HQ certified a spare whose join token or agent was revoked

**Found by** a model that tested the operator's tools, on real processes.

**Cause.** If the order died with its agent, the other reported only the key, and HQ checked nothing. And no order named the agent that had admitted the spare.

**Fix.** A provisional certificate carries the token's hash. Agents report the token and the admitting agent with the order and with the bare key, and HQ checks both in one place. `TestASpareFallsWithItsTokenOrItsAgentOnlyUntilHQHasTakenIt` and `TestASpareFallsWithItsTokenOrItsAgentEvenIfItsOrderIsLost`.

**Cost.** New fields. A certificate from an agent of release 4 names no token.
