# The plan lists a plant's agents

Each agent's own file said who the plant's agents are. One whose file lacked the other believed itself alone: it said that a line had no references, which let a held version serve, and
status showed no reason not to replace the other. Three pieces of code guessed at a wrong list.

| Guess | What it missed | Now |
|---|---|---|
| An unlisted agent has called in the last minute | The second before its first call, and all the time that it is off | Deleted. The plan names the enrolled agents, and an agent without a plan gives no set |
| What answers 404 at the other's address is an agent of release 1, unless the other calls with references | The same | Deleted with release 1. Such an address is an agent that has not been heard |
| The address leads to the agent itself | Nothing | Kept. I expected the list to replace it too, but a list of names cannot show where an address leads, and the certificate does |

HQ could have the list from the fleet file, or from enrolments. The file would need a new field that every plant must fill in, and could be wrong in the same way. Enrolments are the fact.
They cost an epoch for each new agent, since a plan is the same all through an epoch. A plant that goes on with one agent must revoke the other, and the agent's log says so.
Addresses stay in the files, since nodes need them before they have a plan.
