package ledger

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
)

// isOver reports whether the plan has left a trial's release behind on every line.
func isOver(t gate.Trial, model fleet.ModelName, p *plan.Plan) bool {
	for _, r := range releases(&fence.Memory{Plan: p}, model, nil) {
		if t.Rollout == r.Since || t.Rollout == 0 && t.New == r.Version {
			return false
		}
	}
	return true
}

// releases returns those of a model that some line of the plan may serve or is trying, the newest first. shipped dates each node's records.
func releases(m *fence.Memory, model fleet.ModelName, shipped map[fleet.NodeID]time.Time) (all []*gate.Release) {
	p := m.Plan
	add := func(line *plan.Line, f fence.Fence, r plan.Release) {
		i := slices.IndexFunc(all, func(known *gate.Release) bool { return known.Version == r.Version && known.Since == r.Since })
		if i < 0 {
			i, all = len(all), append(all, newRelease(m, r))
		}
		all[i].Floor, all[i].Limits = cmp.Or(all[i].Floor, r.Floor), cmp.Or(all[i].Limits, r.Limits)
		baseline, _ := f.Baseline(r)
		// A rollout that turns the comparison off still has its tripwire.
		unwatched := r.SentBack || r.Unwatched && all[i].Running == nil
		terms := gate.LineTerms{ID: line.ID, Baseline: baseline.Version, Unwatched: unwatched, Complete: completeUntil(line, shipped)}
		terms.AllowedLoss, terms.Lag = f.Tolerance(r)
		if !slices.ContainsFunc(all[i].Lines, func(l gate.LineTerms) bool { return l.ID == line.ID }) {
			all[i].Lines = append(all[i].Lines, terms)
		}
	}
	for i := range p.Lines {
		line := &p.Lines[i]
		if !line.Lists(model) {
			continue
		}
		t, f := line.Track(model), m.Track(fleet.TrackID{Line: line.ID, Model: model})
		if t.Candidate != nil {
			// A candidate's SentBack is about any line of its rollout, and only Back is about this one.
			offer := f.Place(t.Candidate.Release)
			offer.SentBack = t.Candidate.Back
			add(line, f, offer)
		}
		for _, r := range t.Releases().Stocked() {
			add(line, f, r)
		}
	}
	slices.SortStableFunc(all, func(a, b *gate.Release) int { return cmp.Compare(b.Since, a.Since) })
	return all
}

func newRelease(m *fence.Memory, r plan.Release) *gate.Release {
	p := m.Plan
	found := &gate.Release{Plant: p.Plant, Version: r.Version, Since: r.Since, Classes: p.Site.Classes, NoLabels: p.Site.NoLabels}
	for i, running := range p.Rollouts {
		if running.Same(r) && !running.Late {
			found.Running, found.ReliedOn = &p.Rollouts[i].Criteria, running.SentBack
		}
	}
	other := func(h plan.HoldRecord) bool { return !h.StoodOn(r, p) }
	found.Holds, found.Lifted = slices.DeleteFunc(m.Holds(), other), slices.DeleteFunc(slices.Clone(p.Lifted), other)
	return found
}

// completeUntil returns the time up to which all of a line's working nodes have sent their records.
func completeUntil(line *plan.Line, shipped map[fleet.NodeID]time.Time) (until time.Time) {
	first := true
	for _, n := range line.Nodes {
		if !n.Maintenance && (first || shipped[n.ID].Before(until)) {
			until, first = shipped[n.ID], false
		}
	}
	return until
}

// alarms holds the decisions that the evidence leads to.
type alarms struct {
	mu      sync.Mutex
	raised  map[plan.Local]bool
	pending chan decision
	// proofs has the counts behind each rollback that was raised on a loss.
	proofs map[plan.Version]health.Proof
}

type decision struct {
	local    plan.Local
	evidence string
	proof    health.Proof
}

func newAlarms() *alarms {
	return &alarms{raised: map[plan.Local]bool{}, pending: make(chan decision, 64), proofs: map[plan.Version]health.Proof{}}
}

// raise queues a decision once. One that finds the queue full is raised again later.
func (a *alarms) raise(d decision) {
	a.mu.Lock()
	defer a.mu.Unlock()
	key := d.local
	if key.Kind == plan.CountsRollback { // one proof is enough
		key = plan.Local{Kind: key.Kind, Version: key.Version}
	}
	if a.raised[key] {
		return
	}
	select {
	case a.pending <- d:
		a.raised[key] = true
		a.proofs[key.Version] = cmp.Or(a.proofs[key.Version], d.proof)
	default:
	}
}

func (a *alarms) proof(v plan.Version) health.Proof {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.proofs[v]
}

func (a *alarms) deliver(ctx context.Context, decide func(plan.Local, string)) {
	for {
		select {
		case <-ctx.Done():
			return
		case d := <-a.pending:
			decide(d.local, d.evidence)
		}
	}
}

// check acts on the evidence. Call it about once a second. It waits for a replay or a backlog, which has yet to reach the corrections.
func (l *Ledger) check() {
	p := l.plan.Load()
	if p == nil {
		return
	}
	m := l.memory(p)
	l.counting.Lock()
	defer l.counting.Unlock()
	if !l.freshness.isBehind() {
		for _, d := range l.evidence.decisions(m, l.Now()) {
			l.alarms.raise(d)
		}
	}
}
