package health

import (
	"encoding/binary"
	"encoding/json"
	"hash/fnv"
	"iter"
	"reflect"
	"slices"

	"kestrel/internal/fleet"
)

// A node's report crosses the link once, when it has changed, and together with those of the nodes that say the same.
// From then on only its dates do, as a Renewal.

// Group is the reports of nodes that say the same.
type Group struct {
	// Shared lacks the fields in which any two nodes differ. Those are in the lists, each with an entry for every node.
	Shared     Node           `json:"shared"`
	IDs        []fleet.NodeID `json:"ids"`
	Boots      []uint64       `json:"boots"`
	Seqs       []uint64       `json:"seqs"`
	LoadMillis []int64        `json:"load_ms"`
	// An agent of release 5 may give these two in Shared instead.
	Beacons []Beacon `json:"beacons,omitempty"`
	Counted []Beacon `json:"counted,omitempty"`
	// Digest is the agent's hash of Shared. One of release 5 gives none, and so renews nothing.
	Digest uint64 `json:"digest,omitempty"`
}

// Mark stands for all that one report says, but for its dates. Zero is none.
type Mark uint64

// Renewal says that some nodes have made the same reports again, with these dates.
type Renewal struct {
	Beacon  Beacon `json:"beacon,omitempty"`
	Counted Beacon `json:"counted,omitempty"`
	Marks   []Mark `json:"marks"`
}

// Member is what a node of a group has of its own.
type Member struct {
	ID              fleet.NodeID
	Boot, Seq       uint64
	LoadMillis      int64
	Beacon, Counted Beacon
	Mark            Mark
}

// Whole returns the member's report.
func (m Member) Whole(shared *Node) Node {
	n := *shared
	n.ID, n.Boot, n.Seq, n.LoadMillis, n.Beacon, n.Counted = m.ID, m.Boot, m.Seq, m.LoadMillis, m.Beacon, m.Counted
	return n
}

func memberOf(n *Node) Member {
	return Member{ID: n.ID, Boot: n.Boot, Seq: n.Seq, LoadMillis: n.LoadMillis, Beacon: n.Beacon, Counted: n.Counted}
}

func hashOf(text []byte) uint64 {
	hash := fnv.New64a()
	_, _ = hash.Write(text) // a hash takes all
	return hash.Sum64() | 1
}

func (g *Group) markOf(m Member) Mark {
	if g.Digest == 0 {
		return 0
	}
	text := make([]byte, 0, 96)
	for _, number := range [...]uint64{g.Digest, m.Boot, m.Seq, uint64(m.LoadMillis)} {
		text = binary.BigEndian.AppendUint64(text, number)
	}
	return Mark(hashOf(append(text, m.ID...)))
}

// GroupNodes moves the reports in Nodes to Groups, or to Renewals where HQ has the mark. It returns the marks in Groups.
// A report that says Cloned goes whole each time, since HQ heeds only a fresh one.
func (r *Report) GroupNodes(told map[fleet.NodeID]Mark) map[fleet.NodeID]Mark {
	marks := map[fleet.NodeID]Mark{}
	for _, n := range r.Nodes {
		m, g := memberOf(&n), r.groupOf(Member{}.Whole(&n))
		if m.Mark = g.markOf(m); m.Mark == told[m.ID] && !n.Cloned {
			r.renew(m)
			continue
		}
		marks[m.ID] = m.Mark
		g.IDs, g.Boots, g.Seqs = append(g.IDs, m.ID), append(g.Boots, m.Boot), append(g.Seqs, m.Seq)
		g.LoadMillis, g.Beacons, g.Counted = append(g.LoadMillis, m.LoadMillis), append(g.Beacons, m.Beacon), append(g.Counted, m.Counted)
	}
	r.Nodes, r.Groups = nil, slices.DeleteFunc(r.Groups, func(g Group) bool { return len(g.IDs) == 0 })
	return marks
}

func (r *Report) groupOf(shared Node) *Group {
	// The group of a line mate is among the last.
	for i := len(r.Groups) - 1; i >= 0; i-- {
		if reflect.DeepEqual(&r.Groups[i].Shared, &shared) {
			return &r.Groups[i]
		}
	}
	text, _ := json.Marshal(&shared) // it has only names and whole numbers
	r.Groups = append(r.Groups, Group{Shared: shared, Digest: hashOf(text)})
	return &r.Groups[len(r.Groups)-1]
}

func (r *Report) renew(m Member) {
	i := slices.IndexFunc(r.Renewals, func(old Renewal) bool { return old.Beacon == m.Beacon && old.Counted == m.Counted })
	if i < 0 {
		i, r.Renewals = len(r.Renewals), append(r.Renewals, Renewal{Beacon: m.Beacon, Counted: m.Counted})
	}
	r.Renewals[i].Marks = append(r.Renewals[i].Marks, m.Mark)
}

// Members yields the reports in Nodes and in Groups. Those of a group share one Node, which may be kept but not changed.
func (r *Report) Members() iter.Seq2[Member, *Node] {
	return func(yield func(Member, *Node) bool) {
		for _, n := range r.Nodes {
			if !yield(memberOf(&n), &n) {
				return
			}
		}
		for k := range r.Groups {
			g := &r.Groups[k]
			shared := new(g.Shared) // whoever keeps it keeps none of the lists
			m := memberOf(shared)
			for i := range min(len(g.IDs), len(g.Boots), len(g.Seqs), len(g.LoadMillis)) {
				m.ID, m.Boot, m.Seq, m.LoadMillis = g.IDs[i], g.Boots[i], g.Seqs[i], g.LoadMillis[i]
				if i < min(len(g.Beacons), len(g.Counted)) {
					m.Beacon, m.Counted = g.Beacons[i], g.Counted[i]
				}
				if m.Mark = g.markOf(m); !yield(m, shared) {
					return
				}
			}
		}
	}
}

// AllNodes yields the reports in Nodes and in Groups. The nodes of a group share their lists, which must not be changed.
func (r *Report) AllNodes() iter.Seq[Node] {
	return func(yield func(Node) bool) {
		for m, shared := range r.Members() {
			if !yield(m.Whole(shared)) {
				return
			}
		}
	}
}

// Transcript has every report that has crossed a link, for a reader who checks what was said there.
type Transcript map[Mark]Node

// Read returns the nodes' reports, and also those that the Renewals stand for.
func (t Transcript) Read(r *Report) (all []Node) {
	for m, shared := range r.Members() {
		t[m.Mark], all = m.Whole(shared), append(all, m.Whole(shared))
	}
	for _, renewal := range r.Renewals {
		for _, mark := range renewal.Marks {
			if n, known := t[mark]; known {
				n.Beacon, n.Counted = renewal.Beacon, renewal.Counted
				all = append(all, n)
			}
		}
	}
	return all
}
