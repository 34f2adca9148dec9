# After a rotation, a diverged plant's new machines refused its plan

**Found by** a model that tested the operator's tools, on real processes. A new node never judged. New agents took HQ's plan unasked, and deleted the records beyond its retention.

**Cause.** HQ gave them its newest plan key. It then took an agent that named no plan for one whose plant had not diverged.

**Fix.** A diverged plant gets no plan. Its new machines, and those of a plant that HQ has yet to hear, learn the key from their first plan. `TestNewMachinesOfADivergedPlantTakeItsPlanAfterARotation` and `TestAnEmptyAgentOfADivergedPlantGetsNoPlanFromHQ`.

**Cost.** Until that first plan, such a machine takes a retired key.
