# An agent with a wrong `agents` list passed for one that had copied

**Found by** a tester of the operator's tools, a model, on real processes.

**How it showed.** A new agent's file had its own address in the other's place, or listed only itself. Status showed nothing, so the tester replaced the other agent too, as the manual allows.
All 20 labels and all 20 imported references were gone. With its own address in the other's place, a label also got 200 on one disk.

**Cause.** Any agent's certificate would do at the other's address, also its own. And an agent took the length of its list for the number of the plant's agents, even while another called it.

**Fix.** An agent refuses its own name in every call within the plant, at the handshake, so that no caller needs a check of its own. It is then as if the other were down: status says that it has not
finished copying, and a label needs a node's disk. Status says the same for a minute after each call of an agent that the list lacks. The log names the list in both cases.

**Weighed.** Refusing to start would name the cause sooner, but the agent learns it only from a call, and it still carries rollbacks.

**Tests.** `TestAnAgentNeverTakesItselfForAnotherMachineOfItsPlant` fails without the check. `TestAnAgentKnowsOfAnotherThatItsFileLacksWhileThatCalls` was written with its fix, and holds only the rule.
The tester's script passes on processes in both forms.

**Open.** A tester of the fix, a model, switched the unlisted agent off, and the warning ended. The agent cannot tell that from a plant that has gone to one agent. HQ knows which are enrolled, but a plan does not say so, and that was not built.
`TestAnAgentRemembersAnUnlistedOneThatHasBeenSwitchedOff` is expected to fail.

**Cost.** A plant that goes from two agents to one has the warning until a minute after the second has stopped.
