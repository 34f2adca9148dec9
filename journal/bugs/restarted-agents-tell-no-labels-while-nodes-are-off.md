# While a plant's nodes were off, restarted agents told HQ no labels

**Found by.** A model that tested the fixes on real processes. It was a regression of [the totals' serial number](agent-from-an-image-shows-single-labels.md).

**How it showed.** The lines were off, the agents were restarted, and the lab sent 200 labels. HQ had none until a node started.

**Cause.** An agent treated its totals as lost until it had heard a node.

**Fix.** It waits 20 s for one, which outlasts a running node's retry.

**Weighed.** Letting the other agent vouch for it. That fails with one agent, and when both restart.

**Test.** `TestRestartedAgentsTellEarlierLabelsWhileTheNodesAreOff` fails with the fix taken out. The tester's script and its control pass.

**Cost.** The known issue is wider. An agent from an image that hears no node can show single labels, as in release 4, if no other agent has the later totals.
