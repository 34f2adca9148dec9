package tracker

import (
	"iter"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// setRoster keeps what is known of the nodes that stay. They lie side by side, since a view reads them all in this order.
func (t *Tracker) setRoster(roster *fleet.File) {
	count := 0
	for line := range roster.Lines(fleet.Everything) {
		count += len(line.Nodes)
	}
	free, nodes := make([]node, count), make(map[fleet.NodeID]*node, count)
	t.served, t.marked = map[plan.Version]int{}, map[fleet.PlantID]map[health.Mark]*node{}
	t.byLine, t.resting, t.concerned = map[fleet.LineID][]node{}, nil, map[plan.Version]map[*node]bool{}
	for line := range roster.Lines(fleet.Everything) {
		for i, listed := range line.Nodes {
			n := &free[i]
			*n = *t.node(listed.ID)
			n.roster, n.line, nodes[listed.ID] = &line.Nodes[i], &line, n
			t.index(n)
			if listed.Maintenance {
				t.resting = append(t.resting, n)
			}
		}
		t.byLine[line.ID], free = free[:len(line.Nodes)], free[len(line.Nodes):]
	}
	t.roster, t.nodes = roster, nodes
}

// concerns yields the versions under which Tracker.concerned has the node.
func (n *node) concerns(yield func(plan.Version) bool) {
	for track := range n.EachTrack {
		for _, v := range [...]plan.Version{track.About, track.FailedOn} {
			if v != "" && !yield(v) {
				return
			}
		}
	}
}

func (t *Tracker) index(n *node) {
	if plant := n.ID.Plant(); n.mark != 0 {
		if t.marked[plant] == nil {
			t.marked[plant] = map[health.Mark]*node{}
		}
		t.marked[plant][n.mark] = n
	}
	for track := range n.EachTrack {
		t.served[track.Serving]++
	}
	for v := range n.concerns {
		if t.concerned[v] == nil {
			t.concerned[v] = map[*node]bool{}
		}
		t.concerned[v][n] = true
	}
}

func (t *Tracker) unindex(n *node) {
	delete(t.marked[n.ID.Plant()], n.mark)
	for track := range n.EachTrack {
		t.served[track.Serving]--
		if t.served[track.Serving] == 0 {
			delete(t.served, track.Serving)
		}
	}
	for v := range n.concerns {
		delete(t.concerned[v], n)
		if len(t.concerned[v]) == 0 {
			delete(t.concerned, v)
		}
	}
}

// linesConcerned yields, in any order, the lines on which some node waits for the version or has failed on it.
func (t *Tracker) linesConcerned(v plan.Version) iter.Seq[fleet.Line] {
	return func(yield func(fleet.Line) bool) {
		seen := map[*fleet.Line]bool{}
		for n := range t.concerned[v] {
			if !seen[n.line] && !yield(*n.line) {
				return
			}
			seen[n.line] = true
		}
	}
}
