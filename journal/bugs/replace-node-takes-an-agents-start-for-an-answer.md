# `plant replace-node` said that a dead node answers

**Found by.** A model that tested the operator's tools, on real processes.

**How it showed.** The other agent started while the command waited for the node's silence. The command exited 1, and asked for the node to be switched off.

**Cause.** An agent that had never heard the node gave its own uptime as the node's silence. A silence shorter than the wait counted as an answer.

**Fix.** The agent says that it has not heard the node, and its figure is then left out, like that of an agent that is down.

**Test.** `TestAnAgentThatHasJustStartedMakesNoDeadNodeSeemToAnswer` failed first.

**Cost.** A field between the agents, which release 4 ignores.
