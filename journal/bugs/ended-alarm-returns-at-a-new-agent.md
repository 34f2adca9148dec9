# An ended alarm returned after an agent was replaced

**Found by.** A testing model left the lead, and another model showed it in a test of the rules.

**How it showed.** A node was off when its line's alarm ended. A new agent took the alarm from it, whether it heard the other node before or after. A failed challenge came back in the same way, and stood until a person acted. So did an alarm at an agent that had missed the repair.

**Cause.** The nodes passed on that an alarm stands, but its end counted only from an agent with a history of its own.

**Fix.** A new agent keeps the end that a node tells it, and takes an older history without its alarm. An alarm that came from one node gives way to another's later word. Nodes also keep the ids of the last 16 failed challenges that have ended. No node's word ends an alarm on parts that the agent has raised itself.

**Test.** `TestAnEndedAlarmDoesNotReturnAtANewAgent` failed before in seven of its eight cases. `TestAnAgentThatMissedTheRepairBringsNoAlarmBackToANewOne` has the other agent.

**Cost.** Three fields, which release 4 passes over. If the stale node is heard first, the alarm shows until the next one is.
