# A webhook's receiver never heard the end of a removed agent's warning

**Found by.** A model that tested clients and connectors, as a lead from reading.

**How it showed.** After `plant.warning`, the agent was revoked or its plant left the fleet, and no `plant.warning_ended` came.

**Cause.** Only the agent's own fresh report ended a warning, since silence proves nothing.

**Fix.** A revocation or a fleet file ends it too, once the agent's last report is no longer fresh. A silent agent's warning still stands.

**Test.** `TestAWarningEndsWithItsAgent`, which failed first. `TestAWarningIsToldOnceAndEndsOnlyOnItsAgentsWord` now has its plant in the fleet.

**Cost.** None.
