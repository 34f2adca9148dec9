# A diverged plant's nodes obeyed a revoked agent

**Found by** a model that tested the operator's tools, on real processes. They shipped their records to it, and it rolled a version back with a revoked token.

**Cause.** Nodes learned of revocations only from plans, and a diverged plant gets none.

**Fix.** HQ signs [one list for each plant](../one-list-of-revocations.md), which agents and nodes save and pass on in both directions. `TestEveryRevocationReachesEveryMachineOfADivergedPlant`.

**Cost.** A field in every poll, and the list itself once for each revocation. A node of release 4 reads none.
