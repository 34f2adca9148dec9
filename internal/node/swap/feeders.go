package swap

import (
	"maps"
	"slices"

	"kestrel/internal/plan"
)

// hearFeeders keeps the place that the node was given first, until it holds the version or no longer needs it.
// The two agents may lay out different trees, and a download should not follow them to and fro.
func (n *Node) hearFeeders(heard map[plan.Version][]string) {
	kept := maps.Clone(heard)
	for v, addrs := range n.feeders {
		_, named := heard[v]
		if p := n.memory.Plan; p != nil && !named {
			_, named = p.Models[v]
		}
		if named && !slices.Contains(n.statement.Report.OnDisk, v) {
			if kept == nil {
				kept = map[plan.Version][]string{}
			}
			kept[v] = addrs
		}
	}
	n.feeders = kept
}

// Feeders returns the addresses of the nodes to ask for a version before the agents, best first.
func (n *Node) Feeders(v plan.Version) []string { return n.feeders[v] }
