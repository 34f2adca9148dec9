# An agent with a wrong `agents` list told its nodes that their line had no references

**Found by** a tester, a model, on real processes.

**How it showed.** A new agent listed only itself, or a node in the other's place. A version with a recall of 0.5 served unscored until the other agent withdrew it,
and `references list` showed none of 600 with exit 0.

**Cause.** The calls of an unlisted agent reached only status, and not the library. A node's 404 passed for an agent of release 1, which has no references.

**Fix.** The library is not whole, and gives no set, while an unlisted agent calls, or once an agent with references has called whose address answers 404.

**Tests.** `TestAnAgentWhoseListLacksTheOtherGivesNoSetWhileThatCalls`, `TestAnAgentWithReferencesIsNotTakenForOneOfRelease1`.

**Cost.** A plant that goes from two agents to one takes no newer version until a minute after the second has stopped. Until the other's first call, an agent cannot know that
its list is wrong. Its labels were not looked into: it still takes opposite ones without naming the contradiction.

**Open.** A tester of the fix, a model, started such an agent while references held a version. Nodes asked it before the other agent had called, and 4 to 6 of 6 began to serve the version within a second, and went on. One run had none.
Nothing was tried: it was reported after the last change to the code was due. The tester suggests that a node keep a hold which any agent has lately stated. `TestAnAgentWithAWrongListGivesNoSetBeforeTheOthersFirstCall` is expected to fail.

**Left as it is.** The tester also saw that an agent which enrolled with the two addresses swapped keeps a certificate for the other's host once its list is mended. No renewal changes a host, by design.
The agent logs what to do, and the manual's "Host names" says it too. The steps for mending a list now point there.
