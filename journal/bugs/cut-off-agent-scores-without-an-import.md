# An agent that was cut off during an import handed out a set without it

**Found by.** A testing model left the lead, and another model showed it in a test of the package.

**How it showed.** The agent that had taken the import then died. The other offered 1 of 2 master images as the whole set. After a restart it would have waited.

**Cause.** Only an agent that had not heard the other since its start read the nodes' marks.

**Fix.** It reads them whenever the other is silent, and gives no set if they name an edit that it lacks.

**Test.** `TestAnAgentThatWasCutOffDuringAnImportGivesNoSetWithoutIt` failed before.

**Cost.** About four calls a second to nodes while an agent is silent. In a plant of 200 nodes, noticing takes up to 50 s. Rollouts then wait there until that agent is back or revoked.
