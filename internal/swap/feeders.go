package swap

import "kestrel/internal/plan"

// hearFeeders keeps the place that the node was given first, for as long as an agent names the version.
// The two agents may lay out different trees, and a download should not follow them to and fro.
func (n *Node) hearFeeders(heard map[plan.Version][]string) {
	old := n.feeders
	n.feeders = map[plan.Version][]string{}
	for v, addrs := range heard {
		if n.feeders[v] = old[v]; len(old[v]) == 0 {
			n.feeders[v] = addrs
		}
	}
	if v := n.statement.Report.Fetch.Version; len(old[v]) > 0 {
		n.feeders[v] = old[v]
	}
}

// Feeders returns the addresses of the nodes to ask for a version before the agents, best first.
func (n *Node) Feeders(v plan.Version) []string { return n.feeders[v] }
