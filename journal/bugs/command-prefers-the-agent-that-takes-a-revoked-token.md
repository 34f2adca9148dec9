# A plant's commands went to the agent that still took a revoked token

**Found by.** A model that read the choice between a plant's agents. Another reproduced it on real processes.

**How it showed.** One agent was cut off, and then a token was revoked. `plant rollback` with that token passed over the sound agent's 401, and gave the order to the other,
which answered that it would pass it on once it heard its plant.

**Cause.** The command takes the best of the agents that answer, because one that is cut off also refuses a token that is newer than its plan. Both refusals had the same words.

**Fix.** Plans already list a plant's latest revoked tokens. A machine that finds the token there says so, and the command takes that as final: HQ never takes a revoked secret again.
`plantClient.open` now calls `only`, which changes no behaviour.

**Test.** `TestCommandsTakeNoRevokedTokenToAnAgentThatIsCutOff`, which failed first. It also holds that a new token works past the stale agent.

**Left.** This keeps a forgotten job from acting, and is no guard: whoever holds the token can call the stale agent alone. That is the known issue of a replica or plant that is cut off.
Any command is as it was if the sound agent runs release 2,
or answers over 250 ms after a stale one that does not yet know that it is cut off.

**Second look.** A tester of the fix, a model, removed a line's references for good with the revoked token, since that command went to the first agent. It now asks both for their status first, and the test above failed without that.

**Third look.** Traces, `find`, `release-records` and the lists of references still went to a cut-off agent. They now ask for the status first too, through `checkToken`, which costs them 250 ms while an agent hangs.
`TestNoCommandTakesARevokedTokenToAnAgentThatHasNotHeardOfThat` failed first. The check is not in `inPlant`: a rollback asks for the status itself, and would have waited twice. The refusal is still known by its text, a constant that both sides share.
