package health

import (
	"iter"
	"reflect"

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
	// Beacons and Counted are listed too for nodes with several model names, whose reports are too long to repeat for each
	// beacon. Release 3 has no such nodes, and would not read these.
	Beacons []Beacon `json:"beacons,omitempty"`
	Counted []Beacon `json:"counted,omitempty"`
}

// GroupNodes moves the reports in Nodes to Groups.
func (r *Report) GroupNodes() {
	for _, n := range r.Nodes {
		shared := n
		shared.ID, shared.Boot, shared.Seq, shared.LoadMillis = "", 0, 0, 0
		if len(n.Tracks) > 0 {
			shared.Beacon, shared.Counted = 0, 0
		}
		// The group of a line mate is among the last.
		i := len(r.Groups) - 1
		for i >= 0 && (r.Groups[i].Shared.Beacon != shared.Beacon || !reflect.DeepEqual(&r.Groups[i].Shared, &shared)) {
			i--
		}
		if i < 0 {
			i, r.Groups = len(r.Groups), append(r.Groups, Group{Shared: shared})
		}
		g := &r.Groups[i]
		g.IDs, g.Boots = append(g.IDs, n.ID), append(g.Boots, n.Boot)
		g.Seqs, g.LoadMillis = append(g.Seqs, n.Seq), append(g.LoadMillis, n.LoadMillis)
		if len(n.Tracks) > 0 {
			g.Beacons, g.Counted = append(g.Beacons, n.Beacon), append(g.Counted, n.Counted)
		}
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
				if i < min(len(g.Beacons), len(g.Counted)) {
					n.Beacon, n.Counted = g.Beacons[i], g.Counted[i]
				}
				if !yield(n) {
					return
				}
			}
		}
	}
}
