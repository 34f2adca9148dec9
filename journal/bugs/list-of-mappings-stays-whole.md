# The list of mappings exited 0 while the other agent was silent

**Found by.** A model that read the code, and showed it in a test of the package.

**How it showed.** An agent that had once heard the other never doubted its list again.

**Cause.** Mappings had a rule of their own.

**Fix.** The list goes by [the one rule](../when-an-agent-is-whole.md). Label files are still read with the mappings that the agent has, as the manual says, or one dead agent would stop all labels.

**Test.** `TestTheListOfMappingsSaysSoWhileTheOtherAgentIsSilent` fails with the fix taken out.

**Cost.** `plant mappings list` exits 3 while an agent is down and not revoked. The answer has a field `unheard`.
