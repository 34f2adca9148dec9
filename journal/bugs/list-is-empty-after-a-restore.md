# After a restore the list of references was empty and exited 0

**Found by.** A model that tested the core on real processes, and had written none of the code.

**How it showed.** Both agents had run on empty disks. While one was stopped for the restore, the other listed 0 of 20.

**Cause.** A library that had once heard the other agent was whole until its next start.

**Fix.** It is whole only while its last pull from each unrevoked agent has succeeded. The sweep asks the same.

**Test.** `TestAListIsPartialWhileTheOtherAgentIsSilentAndNotRevoked` fails with the fix taken out. The tester's script and its control pass.

**Cost.** The list exits 3 while an agent is down.

**Weighed.** Refusing a set meanwhile would stop rollouts whenever an agent dies. So a rollout that runs between the loss of both disks and the restore is still scored on what the plant then has.
