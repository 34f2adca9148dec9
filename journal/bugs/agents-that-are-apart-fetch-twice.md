# Agents that did not hear each other both fetched a model

**Found by.** A model that read what the manual admits. A test had pinned it.

**How it showed.** With only the path between the agents down, both used the link.

**Cause.** Each took the other for dead.

**Fix.** Nodes that reach both tell each what the other pulls and holds. The second then copies from the nodes. It turns to HQ if [newer word is overdue](word-of-the-other-agent-expires-between-polls.md), or if no node feeds it: at once for a good version, and otherwise once the other's download has stood still for 30 s.

In our first try the second yielded only once it had heard that the first was pulling, and 1.37 copies of 24 MB crossed. It now also waits 2.5 s for a first agent that nodes call idle, and 1.02 crossed (one run each).

**Test.** `TestAgentsThatDoNotHearEachOtherFetchAModelOnce` and `TestOneCopyCrossesTheLinkWhileOnlyNodesReachBothAgents`.

**Cost.** A field in polls and one in answers, which release 4 ignores. While the agents are apart, nodes poll every second or two. A plant that is split in two still needs two copies, and so does a model that no node stores.
