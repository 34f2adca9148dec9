# A diverged plant admitted a spare with a revoked join token

**Found by** a model that tested the operator's tools, on real processes.

**Cause.** The agent took revoked tokens out of its plan's tokens, and not out of its join tokens. HQ also kept no record of a lost history's join tokens, so nobody could revoke those.

**Fix.** Callers and spares are checked against the machine's [one set](../one-list-of-revocations.md). A plan that adds a join token now waits for HQ's word, as for any other token. `TestEveryRevocationReachesEveryMachineOfADivergedPlant` and `TestADivergedPlantIsToldOfEveryRevocation`.

**Cost.** A new join token works in a plant only once HQ has confirmed its plan. This was read from the fix, and not measured.
