# A dead agent kept a wiped plant from getting any plan

**Found by.** A model that tested HQ's fixes, as a lead. Another then showed it on real processes.

**How it showed.** A diverged plant lost all disks but those of one agent, which stayed dead. Its line judged nothing for the 45 s that we waited. On release 4 it resumed.

**Cause.** [An earlier fix](new-machines-of-a-diverged-plant-refuse-its-plan.md) gives a diverged plant no plan. It counted as diverged while any agent's last report said so, which the leader never forgot.

**Fix.** An agent that is silent while the other reports no longer counts. The line then judged after 17 s. When the dead agent returned, it kept its plan and status named it, until a rejoin.

**Test.** `TestADeadAgentKeepsNoPlanFromAPlantThatHasLostItsOwn` fails with the fix taken out.

**Cost.** Such a plant waits up to 20 s longer than under release 4, in case the other agent can show it the plant's plan.
