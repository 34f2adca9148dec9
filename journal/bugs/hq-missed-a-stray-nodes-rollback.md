# HQ never learned a lost rollback that only a diverged plant's nodes had

**Found by.** The simulation, which a model ran. It has not been shown on real processes.

**How it showed.** HQ lost a rollback and was opened by force. A plant's agents lost their disks and took HQ's plan. The nodes kept theirs, and HQ went on calling the version good.

**Cause.** HQ weighed only the plant's plan with the highest epoch, which was its own. An agent also never showed a node's plan, and asked for one only if its own listed the withdrawn version. So the rollback was lost in most schedules in which HQ had lost the rollout too.

**Fix.** An agent asks each stray node for its plan, and shows HQ those and its own in turn. HQ takes what each of them has ended. A rejoin is compared with a plan that HQ does not know.

**Test.** `TestHQLearnsALostRollbackFromDivergedNodesBehindEmptyAgents` failed in 6 of its 16 schedules before. With the fix, one run of 400 schedules passed too. That took 202 s, so the test keeps 16.

**Cost.** None in availability. With stray nodes, each plan is shown less often. An agent of release 4 still shows only its own.
