# After a restore, an agent that started before its plant took every line back

**Found by.** A model that tested the operator's tools, on real processes.

**How it showed.** v2 was promoted after the backup. HQ was restored while the plant was off, and an agent on a new disk started 8 s before the rest. The line came back on v1, and nothing told of it.

**Cause.** The agent stopped waiting for its plant after 3 s. HQ knew its plan, which was none, and gave it the leapt epoch, which every node then took over its own.

**Fix.** An agent says that it is alone until it has caught up with a node. If the plant has enrolled nodes, HQ then gives it withdrawals and orders, but no plan that is over 500 epochs ahead. Status says why.

**Test.** `TestAnAgentThatHasHeardNoNodeGetsNoPlanFromARestoredHQ` and `TestAnAgentIsAloneUntilItHasCaughtUpWithANode`.

**Cost.** A new agent in a plant whose nodes are all off has no plan until one starts. If the first node to start is on an empty disk too, the bug remains: nothing tells it from a plant that is rebuilt. An agent of release 2 never says that it is alone.

**Second look.** A model that tested this fix on real processes showed the remainder: one stale node that starts with the agent is enough. **That stayed open at first** (`TestOneNodeOnAnOldDiskDoesNotVouchForThePlantsPlan`). Waiting for a majority of nodes would only move the corner, and waiting for all would let a dead node keep a plant from its plans. Not tried yet: a node whose plan is not among the marks of a leapt one shows its own for a merge before it takes that.

**Third look.** The remainder is mended by counting. The agent says how many nodes it has caught up with, and HQ wants half of those that have enrolled and are
not in maintenance. The agent and half of the nodes are at least half of the plant's machines, so a minority of old disks can no longer speak for it. That is
the bound that HQ's own promise has, and no corner. It costs availability: after a restore, a plant with most of its nodes off gets only rollbacks until they start or are put in maintenance, which
status says. We did not build the other design, in which a node refuses a leapt plan: it needs a change to node, agent and HQ, and would hold up the rollback of a node that has long been off.
The tests are now `TestAnAgentGetsNoPlanFromARestoredHQUntilItHasHeardHalfOfItsNodes` and `TestAnAgentCountsANodeOnceItHasCaughtUpWithIt`.
A tester then noted that past epoch 500 the rule also held the new agents of a plant that had lost every machine, with no restore at all. It now applies only to an agent from before a leap, and
counts no revoked node (`TestAnAgentWaitsOnlyForNodesThatMayHoldALostHistory`).

**Fourth look.** A model that tested the count on real processes found two bugs. The count held up `rollback --to` in a plant with most of its lines off, since only a plan names the next version: one node is now enough
while such a rollback is unfinished there. That gives the old corner back for that time, as the lesser harm. And HQ left nodes in maintenance out of the total, while the agent counted them among those that it had heard, so
the stalest node of all vouched for it. They are now in the total, and only cap what is asked for (`TestHalfOfAPlantsNodesVouchForItsPlanUnlessALineWaitsForARollback`, which failed first).
Sending the nodes' names would be exact, but would put 200 of them into every poll.
The next tester found the same mistake for revoked nodes, which a stale agent still takes, and they are now treated alike. HQ still counts by the fleet that it knows, so a plant that has grown since the backup is asked for fewer than half.

**Fifth look.** The area's next owner, a model, read that remainder again, and found that it was wider than the README said. HQ counted only nodes that it knew to have enrolled, and an empty HQ knows of none.
On real processes, an empty HQ and a single agent on an old disk took the line from v2 back to v1 (`TestAnEmptyHQAndOneAgentOnAnOldDiskSendNoLineBack`). The same held for a backup from before the nodes enrolled, and for a roster
that HQ had only from the agent's plan (`TestAnAgentWaitsForNodesWhoseEnrolmentHQMayHaveForgotten`). Both tests failed first. Every node of the roster now counts. It costs availability: after a restore, a plant of which
over half is listed and not built gets only rollbacks until those nodes are put in maintenance, which status says. An agent with no plan at all waits for no node that HQ does not know, or a new plant could never start.
[What is left](../limits-of-hq.md) has no fix before the line moves.
