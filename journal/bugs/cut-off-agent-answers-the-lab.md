# An agent that was off the plant's network answered the lab for the plant

**Found by.** A model that tested the clients, on real processes.

**How it showed.** With agent 1 cut off, `plant queue` gave an empty queue with exit 0 while agent 2 listed 40 parts, and `plant labels` refused a class that the fleet file had gained.

**Cause.** The commands took the first answer, and a cut-off agent answered from its old plan.

**Fix.** An agent that hears no other machine of its plant answers both calls with 503, so that every sender goes on to the other. It could acknowledge no label anyway.
That alone failed the tester's script, since it takes the agent over ten seconds to know. So the two commands also ask for the status first, as orders do, and ask only the agent that knows most until it fails.
Merely asking it first failed too: it waits for its cut-off fellow before a node takes the second copy, and the other's refusal came sooner.

**Test.** `TestAnAgentThatHearsNobodySendsTheLabOnToTheOther` and `TestTheQueueAndLabelsGoToTheAgentThatKnowsMost`, both written with the fix.

**Cost.** An agent whose fellow and nodes are all off lists no queue, but on its page. In the first seconds of a cut, a sender that may not read the status can still get the old answer. An agent that freezes after its status holds the command up for 30 s.

**Also.** The page's download for a mistyped id was an empty file with an ordinary name, which the same tester gave as a lead. It is now refused in the words of `plant find`. `TestControlRoomAdmitsByRoleAndNeverForAnotherSite` asks for one.

**Second look.** A model that tested this fix had a plant's only agent refuse the queue while its nodes were off. With no other agent to ask, it now answers as before. `TestAPlantsOnlyAgentListsItsQueueWhileItsNodesAreOff` failed before.
