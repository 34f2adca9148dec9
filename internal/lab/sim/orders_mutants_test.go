//go:build mutants

package sim

var coldStartMutants = []mutant{
	{"falling back waits for no copy", "node/swap/stamp.go", "	if t.allows(t.stamped, v) {", "	if !t.synced() {\n\t\treturn false\n\t}\n\tif t.allows(t.stamped, v) {"},
	{"an epoch is saved before it is stamped", "node/swap/stamp.go", "if t.onDisk() || t.disk.failed ||", "if true || t.disk.failed ||"},
	{"an epoch is on another node before it is stamped", "site/relay/plant_nodes.go", "case c.working == 0 ||", "case true ||"},
	{"a node's own disk is no copy", "site/relay/plant_nodes.go", "case listed && a.nodes", "case false && listed && a.nodes"},
	{"an epoch is on an agent's disk before it is stamped", "site/relay/agent.go", "syncPatience = 2 * time.Second", "syncPatience = 0"},
	{"the copy is skipped if no version is in both plans", "node/swap/stamp.go", "return t.allows(p, v) && p.Epoch > t.stamped.Point().Epoch",
		"return t.allows(p, v) && p.Epoch > t.stamped.Point().Epoch && t.stamp.copied >= p.Epoch"},
	{"a booted node catches up first", "node/swap/start.go", "case s.permitted:", "case true:"},
	{"a booted node asks the other nodes", "node/swap/node.go", "	n.hailPlantNodes()\n", ""},
	{"a relay covers only the nodes that it has heard", "node/swap/hails.go", "h.covered[id] || !slices.Contains(answer.Unheard, id)", "true"},
	{"a node remembers the others' addresses", "node/swap/start.go", "n.memory.Addresses = addresses", "_ = addresses"},
	{"a booting node answers", "node/swap/hails.go", "if n.start.empty && !n.start.vouched && (", "if !n.ready() || n.start.empty && !n.start.vouched && ("},
	{"a booting node saves a higher plan", "node/swap/hails.go", "n.hearPlantNode(now, answer, opened)\n\tif answer.Epoch > n.highest() {", "if false {"},
	{"an answer is to this boot's question", "node/swap/hails.go", "answer.Nonce != n.boot", "answer.Nonce == 0"},
	{"the agents' word is that of all", "node/swap/agents.go", "return !n.memory.Plan.AllAgents(reached)",
		`return !slices.ContainsFunc(reached, func(name string) bool { return name != "" })`},
	{"the nodes' word is that of all", "node/swap/hails.go", "return !n.hasAnswered(id) })", "return false })"},
	{"a booted agent waits to be shown a plan", "site/relay/polls.go", "Settled: now >= a.Settles()", "Settled: true"},
	{"nodes show their plan to an agent that is behind", "node/swap/agents.go", "p.Plan = n.memory.Signed", "p.Plan = nil"},
	{"one answer is not enough at once", "node/swap/start.go", "StartPatience = 10 * time.Second", "StartPatience = 0"},
	{"one answer is enough after ten seconds", "node/swap/start.go", "StartPatience = 10 * time.Second", "StartPatience = time.Hour"},
	{"a late start needs no copy if no node answers", "node/swap/start.go", "return copied || !n.awaitsCopy()", "return copied"},
	{"a late start copies its plan to a node that answers", "node/swap/start.go", "return copied || !n.awaitsCopy()", "return true"},
	{"no answer is not enough", "node/swap/start.go", "case !s.heard && !s.vouched:", "case false:"},
	{"only a node that went back says so", "site/relay/plant_nodes.go", "if boot == s.Boot {", "if false {"},
	{"a thawed node asks first", "node/swap/thaw.go", "n.thawed = now", "n.thawed = 0"},
}

var orderMutants = []mutant{
	{"nodes make no orders", "site/relay/polls.go", "a.noteStamp(p.Statement)", "a.noteStamp(p.Statement)\n\ta.Withdraw(p.Withdrawn)"},
	{"an order waits for two disks", "site/relay/orders.go", "return disks >= 2", "return disks >= 1"},
	{"only the fleet's withdrawal settles a plant's rollback", "plan/order.go", "would undo it.\n\treturn false", "would undo it.\n\treturn p.Epoch > d.Epoch"},
	{"the end of its run settles a disagreement alarm", "plan/order.go", "return p.Epoch >= d.Epoch && ", "return false && "},
	{"a plan returns a plant's rollback to it", "hq/rollout/local.go", "		if s.stands(l) {", "		if false {"},
	{"a suspension is obeyed", "plan/fence/orders.go", "if stopped(asked) {", "if false {"},
	{"suspensions are weighed together", "plan/fence/orders.go", "good) {\n\t\t\tcontinue", "good) {"},
	{"the orders of a set count together", "plan/fence/orders.go", "o.Set != nil {", "false {"},
	{"a suspension does not decide what is stamped", "plan/fence/fence.go", "return listed && !f.Banned(v)", "return listed && !f.Banned(v) && !f.Suspended(v)"},
	{"only a plain rollback is anticipated", "hq/rollout/suspension.go", "if !req.Plain() {", "if _, ok := req.Command.(Rollback); !ok {"},
	{"plants report suspensions", "site/relay/link.go", "if o.Kind == plan.Suspension {", "if false {"},
	{"a refused request stays refused", "hq/rollout/suspension.go", "known && !s.Settles(d)", "known && !s.IsWithdrawn(d.Version)"},
	{"a refusal has an epoch of its own", "hq/rollout/suspension.go", "max(d.raise(), c.Issued+1,", "max(d.Epoch, c.Issued+1,"},
	{"a refusal voids all of the token's earlier orders", "plan/order.go", "d.Epoch < r.Epoch", "d.Epoch+1 == r.Epoch"},
	{"a refusal voids no later order", "plan/order.go", " && d.Epoch < r.Epoch", ""},
	{"a newer plan alone drops no suspension", "plan/order.go", "case d.Kind == Suspension:", "case d.Kind == Suspension && p.Epoch > d.Epoch:\n\t\treturn true\n\tcase d.Kind == Suspension:"},
	{"a revoked agent's order still reaches new disks", "pki/order.go", "	issuer := nameOf(cert.URIs)\n",
		"	issuer := nameOf(cert.URIs)\n\tif id.IsRevoked(keyID(cert.RawSubjectPublicKeyInfo)) {\n\t\treturn ErrBadOrder\n\t}\n"},
	{"revoking an agent settles no order", "plan/order.go", "case slices.Contains(p.Withdrawn, d.Version):", "case slices.Contains(p.Withdrawn, d.Version), len(p.Revoked) > 0:"},
	{"rotating the plan key settles no order", "plan/order.go", "case slices.Contains(p.Withdrawn, d.Version):", "case slices.Contains(p.Withdrawn, d.Version), p.Key > 0:"},
	{"a booting replica's withdrawals are obeyed", "site/relay/orders.go", "		a.recallWithdrawals()\n", ""},
	{"an upgrade keeps unsigned rollbacks", "site/relay/agent.go", "	a.signEarlierDecisions()\n", ""},
	{"a permission to start covers one boot", "node/swap/permit.go", "		return n.boot\n", "		return 1\n"},
	{"a permission to stop covers one departure", "node/swap/permit.go", "number: t.departures", "number: 1"},
}

// TestReplicas catches these.
var replicaMutants = []mutant{
	{"the leader checks the token", "hq/rollout/suspension.go", "if s.tokenRevoked(d) {", "if false {"},
	{"a replica issues nothing for a request that is answered", "hq/rollout/replica_orders.go", "if answered {", "if answered && false {"},
	{"an order is synced before exit 3", "hq/rollout/replica_orders.go", "return slices.Contains(r.saved, o.ID) ||", "return true ||"},
	{"a replica's orders outlive its restart", "hq/rollout/replica_orders.go", "{orders: onDisk, saved", "{saved"},
	{"a refusal voids no other token's order", "plan/order.go", "r.Token == d.By && ", ""},
}
