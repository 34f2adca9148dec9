# A plant that went on with one agent took no more rollouts

**Found by.** A model that tested the operator's tools on real processes.

**How it showed.** After the other agent was revoked and this one restarted, nodes waited for references, and backups exited 3.

**Cause.** The references, the ledger and the mappings took their peers from the agent's file alone.

**Fix.** None waits for an agent that is silent and that the plan has revoked.

**Test.** `TestAListIsPartialWhileTheOtherAgentIsSilentAndNotRevoked` fails with the fix taken out. The tester's script and its control pass.

**Cost.** Until a replacement enrols, an import is confirmed on one disk.
