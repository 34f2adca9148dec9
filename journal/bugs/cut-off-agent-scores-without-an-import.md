# An agent that was cut off during an import handed out a set without it

**Found by.** A testing model left the lead, and another model showed it in a test of the package.

**How it showed.** The agent that had taken the import then died. The other offered 1 of 2 master images as the whole set. After a restart it would have waited.

**Cause.** Only an agent that had not heard the other since its start read the nodes' marks.

**Fix.** It reads them whenever the other is silent, and gives no set if they name an edit that it lacks.

**Test.** `TestAnAgentThatWasCutOffDuringAnImportGivesNoSetWithoutIt` failed before.

**In a large plant** the marks were read only every 50 s. An edit's mark goes to every node at once, so the agent now also asks four nodes at random each second. `TestAnAgentOfALargePlantNoticesAMissedImportAtItsNextTick` failed before. In the few seconds that an agent needs to notice the silence, it is as if the set had been handed out just before the import, whose answer says that the other agent lacks it.

**Cost.** About eight calls a second to nodes while an agent is silent. After a missed import, rollouts wait there until that agent is back or revoked.
