# A revoked join token for agents worked again after HQ went back

**Found by.** A model that tested the operator's tools, on real processes.

**How it showed.** After HQ's data folders were put back, or after a restore with the safe copies, `token list` showed a revoked `join-site` token as in force, and it enrolled an agent.

**Cause.** Two fixes had divided tokens into HQ's own, which the identity folder revokes again, and the plants', which their plans bring back. This role names a plant and is in no plan, so neither covered it.

**Fix.** The identity folder revokes every token again, of whatever role, and enrolment asks it meanwhile. Plans name every revoked token that they would not otherwise have.

**Test.** `TestOldDataFoldersReviveNoTokenOfAPlant` and `TestAPlantTellsARestoredHQThatAnAgentsJoinTokenWasRevoked`, which both failed first.

**Cost.** Revoking such a token begins an epoch, and takes one of the 100 places in the plans.
