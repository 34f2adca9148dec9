# `plant find` exited 0 without acknowledged labels while one agent was cut off

**Found by.** A model that tested the clients, on real processes.

**How it showed.** Agent 1 was off the plant's LAN, and agent 2 took a correction to defective. `plant find` showed the part as good, with no gap.

**Cause.** The labels came from the first agent that answered, and the gaps from the one that vouched for most. The page had only its own agent's labels.

**Fix.** Both now read the trace first, which makes each agent fetch what the nodes hold, and then join the labels of all agents that gave it. If one of those gives no labels, that is the gap `uncopied`.

**Test.** `TestFindShowsTheLabelsOfEveryAgentThatGaveTheVerdicts` failed before. The tester's script passes.

**Cost.** Each agent reads its log of labels. A correction that two agents took while they were apart is listed twice until they have heard each other.
