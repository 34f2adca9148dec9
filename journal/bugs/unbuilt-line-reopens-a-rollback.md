# A line that was not built, or an agent's restart, reopened a finished rollback

**Found by.** A model that tested the pages, and one that tested the clients.

**How it showed.** A new line in the fleet file raised the critical alert, reopened the plant's page of a rollback, and put gaps in its trace. A restart of the agents reopened it for a node that was off.

**Cause.** An agent knew only what it had heard since its start.

**Fix.** HQ's answer to each exchange names the nodes that have never enrolled, and the rollbacks that are open in the plant. That is not in the plan, since enrolling raises no epoch. A node that the agent has heard goes by its own word. Agents save who has confirmed the plant's own rollbacks.

**Test.** `TestOnlyHQsRecordExcusesANodeThatAnAgentHasNotHeard`, `TestHQTellsAnAgentWhatIsNotBuiltAndWhichRollbacksAreOpen`, `TestWhoHasConfirmedThePlantsOwnRollbackOutlivesARestart`. The trace has no test of its own.

**Cost.** An agent that restarts in a cut errs on the safe side until HQ answers.
