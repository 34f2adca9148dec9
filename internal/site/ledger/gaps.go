package ledger

import (
	"maps"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/site/ledger/coverage"
)

// account returns the nodes that may have judged parts, and the stretches of their lives for which the ledger cannot
// vouch and which may hide parts that the query selects. flushed has the nodes that have just shipped all they had.
func (l *Ledger) account(q part.Query, p *plan.Plan, flushed map[fleet.NodeID]bool) (a part.Account) {
	var holes []coverage.Hole
	if expired, ok := l.history.Expired[q.Version]; ok {
		holes = append(holes, coverage.Hole{Gap: expired})
	}
	if q.Every && len(l.history.Dropped) > 0 {
		holes = append(holes, coverage.Hole{Gap: l.allExpired()})
	}
	nodes, unreceived := l.unreceived(p, flushed)
	a.Nodes = nodes
	named := map[part.Gap]bool{} // boots whose clock is unknown can leave the same gap
	for _, h := range slices.Concat(holes, unreceived, l.unconfirmedHoles(nodes)) {
		if !l.history.Versions[q.Version].meets(h) || named[h.Gap] {
			continue
		}
		named[h.Gap] = true
		if q.Overlaps(h.From, h.To) {
			a.Gaps = append(a.Gaps, h.Gap)
		} else {
			a.Outside = append(a.Outside, h.Gap)
		}
	}
	return a
}

// allExpired returns a gap that has every record which has expired, also those that are no passes.
func (l *Ledger) allExpired() part.Gap {
	ends := []time.Time{{}}
	for _, passes := range l.history.Expired {
		ends = append(ends, passes.To)
	}
	for node, boots := range l.history.Dropped {
		for _, boot := range boots {
			last := boot.Runs[len(boot.Runs)-1].Last
			_, to := l.clockError(node, boot.ID, last).Span(last.Sealed)
			ends = append(ends, last.Sealed, to)
		}
	}
	return part.Gap{To: slices.MaxFunc(ends, time.Time.Compare), Cause: part.Expired}
}

// unreceived returns the nodes that may have judged parts, and the stretches whose records may never have come.
func (l *Ledger) unreceived(p *plan.Plan, flushed map[fleet.NodeID]bool) (nodes []fleet.NodeID, holes []coverage.Hole) {
	listed := roster(p)
	nodes = slices.Concat(slices.Collect(maps.Keys(l.state.Stored)), slices.Collect(maps.Keys(l.history.Departures)))
	for id, node := range listed {
		if l.mayHaveJudged(node, p) {
			nodes = append(nodes, id)
		}
	}
	slices.Sort(nodes)
	nodes = slices.Compact(nodes)

	if l.history.Forgotten != 0 {
		holes = append(holes, coverage.Hole{Gap: part.Gap{Cause: part.Forgotten}, Before: l.history.Forgotten})
	}
	holes = append(holes, l.missedHoles()...)
	var spares map[fleet.NodeID]int
	if l.Spares != nil {
		spares = l.Spares(p.Replaced)
	}
	for _, node := range nodes {
		_, isListed := listed[node]
		holes = append(holes, l.holesOf(node, p, spares[node], isListed, flushed[node])...)
	}
	return nodes, holes
}

// mayHaveJudged goes by HQ's word. Without that, a node that has been in maintenance ever since it was listed may not exist yet.
func (l *Ledger) mayHaveJudged(node fleet.Node, p *plan.Plan) bool {
	if l.Built != nil {
		if built, known := l.Built(node.ID); known {
			return built
		}
	}
	return !node.Maintenance || p.Former[node.ID] != 0
}

func (l *Ledger) holesOf(node fleet.NodeID, p *plan.Plan, spares int, listed, flushed bool) []coverage.Hole {
	var live uint64
	if flushed {
		live = l.live[node]
	}
	life := l.state.Stored.Life(node, live, l.clockError)
	if hasNamedModels(p) && slices.ContainsFunc(l.state.Stored[node], func(b *coverage.Boot) bool { return !b.Bounded }) {
		wider := l.state.Stored.ForSeveralNames(node).Life(node, live, l.clockError)
		life.Holes = append(life.Holes, wider.Holes...)
		if life.Since.After <= p.Epoch {
			life.Since.After = wider.Since.After
		}
	}
	holes, since := append(life.Holes, l.unrecordedHoles(node)...), life.Since
	if life.Before != nil && lacksAMachine(life, spares, p.Replaced[node]) {
		holes = append(holes, *life.Before)
	}
	if flushed {
		return holes
	}
	left, departed := l.history.Departures[node]
	// A node with a newer plan than this agent's may have joined since.
	if listed || !departed || since.After > p.Epoch {
		return append(holes, since)
	}
	switch last := left.Through; {
	case !left.HandedOver:
		since.Cause = part.Retired
		holes = append(holes, since)
	case last.Boot != 0 && l.lacks(part.Header{Node: node, Boot: last.Boot, Seq: last.Seq}):
		since.Cause = part.Lost
		holes = append(holes, since)
	}
	for i, hole := range holes {
		holes[i].Bound(left.By, max(left.Epoch-1, 1))
		if hole.To.IsZero() && !holes[i].To.IsZero() && life.Last != nil {
			holes = append(holes, l.byFasterClock(holes[i], life.Last)...)
		}
	}
	return holes
}

func hasNamedModels(p *plan.Plan) bool {
	for _, model := range p.Models {
		if model.Name != "" {
			return true
		}
	}
	return false
}

// lacksAMachine reports whether the first machine in the records has replaced another. It knows of no boot before its own.
func lacksAMachine(life coverage.Life, spares int, replaced plan.Epoch) bool {
	if life.Machines <= spares {
		return true
	}
	// A spare judges before HQ revokes the machine that it replaces, and shows what it is only by running on.
	return replaced != 0 && (life.Before.Before == 0 || max(life.Before.Before, life.Reached) >= replaced)
}

// byFasterClock repeats a hole that other machines' clocks have ended, if its node's was ahead of theirs. Either may be
// right. One hole for both would take in all the time between them.
func (l *Ledger) byFasterClock(hole coverage.Hole, boot *coverage.Boot) []coverage.Hole {
	last := boot.Runs[len(boot.Runs)-1].Last
	ahead := -l.clockError(hole.Node, boot.ID, last).Behind
	if ahead <= 0 {
		return nil
	}
	hole.From, hole.To = hole.From.Add(ahead), hole.To.Add(ahead+clockSlack)
	return []coverage.Hole{hole}
}
