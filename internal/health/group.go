package health

import (
	"iter"
	"reflect"
	"slices"

	"kestrel/internal/fleet"
)

// Group is the reports of nodes that say the same. Most of a plant's nodes do, and HQ's leader reads a group in a tenth of
// the time that its reports would take one by one.
type Group struct {
	// Shared lacks the fields in which any two nodes differ. Those are in the lists, each with an entry for every node.
	Shared     Node           `json:"shared"`
	IDs        []fleet.NodeID `json:"ids"`
	Boots      []uint64       `json:"boots"`
	Seqs       []uint64       `json:"seqs"`
	LoadMillis []int64        `json:"load_ms"`
}

// GroupNodes moves the reports in Nodes to Groups.
func (r *Report) GroupNodes() {
	for _, n := range r.Nodes {
		shared := n
		shared.ID, shared.Boot, shared.Seq, shared.LoadMillis = "", 0, 0, 0
		i := slices.IndexFunc(r.Groups, func(g Group) bool { return g.Shared.Beacon == n.Beacon && reflect.DeepEqual(&g.Shared, &shared) })
		if i < 0 {
			i, r.Groups = len(r.Groups), append(r.Groups, Group{Shared: shared})
		}
		g := &r.Groups[i]
		g.IDs, g.Boots = append(g.IDs, n.ID), append(g.Boots, n.Boot)
		g.Seqs, g.LoadMillis = append(g.Seqs, n.Seq), append(g.LoadMillis, n.LoadMillis)
	}
	r.Nodes = nil
}

// AllNodes yields the reports in Nodes and in Groups. The nodes of a group share their lists, which must not be changed.
func (r *Report) AllNodes() iter.Seq[Node] {
	return func(yield func(Node) bool) {
		for _, n := range r.Nodes {
			if !yield(n) {
				return
			}
		}
		for _, g := range r.Groups {
			n := g.Shared
			for i := range min(len(g.IDs), len(g.Boots), len(g.Seqs), len(g.LoadMillis)) {
				n.ID, n.Boot, n.Seq, n.LoadMillis = g.IDs[i], g.Boots[i], g.Seqs[i], g.LoadMillis[i]
				if !yield(n) {
					return
				}
			}
		}
	}
}
