package swap

import (
	"slices"

	"kestrel/internal/plan"
)

// treePlace is a node's feeders, in a tree that has moved so many slow nodes to its leaves.
type treePlace struct {
	addrs    []string
	laggards int
}

// hearFeeders keeps the place that the node was given first, until it holds the version or no longer needs it, or a tree
// has more laggards. The two agents may lay out different trees, and a download should not follow them to and fro.
func (n *Node) hearFeeders(heard map[plan.Version][]string, laggards map[plan.Version]int) {
	kept := map[plan.Version]treePlace{}
	for v, addrs := range heard {
		kept[v] = treePlace{addrs: addrs}
	}
	for v, count := range laggards {
		kept[v] = treePlace{heard[v], count}
	}
	for v, place := range n.feeders {
		_, named := kept[v]
		if p := n.memory.Plan; p != nil && !named {
			_, named = p.Models[v]
		}
		if named && !slices.Contains(n.statement.Report.OnDisk, v) && laggards[v] <= place.laggards {
			kept[v] = place
		}
	}
	n.feeders = kept
}

// Feeders returns the addresses of the nodes to ask for a version before the agents, best first.
func (n *Node) Feeders(v plan.Version) []string { return n.feeders[v].addrs }
