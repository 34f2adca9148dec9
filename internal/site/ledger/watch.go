package ledger

import (
	"cmp"
	"context"
	"encoding/json"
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
func isOver(t gate.Trial, p *plan.Plan) bool {
	for _, r := range releases(&fence.Memory{Plan: p}, nil) {
		if t.Rollout == r.Since || t.Rollout == 0 && t.New == r.Version {
			return false
		}
	}
	return true
}

// release is one of the plan's, as the gate sees it.
type release struct {
	gate.Release
	// reliedOn says that its rollout is one that a gate may cancel, and no plant may withdraw.
	reliedOn bool
}

// releases returns those that some line of the plan may serve or is trying, the newest first. shipped dates each node's records.
func releases(m *fence.Memory, shipped map[fleet.NodeID]time.Time) (all []*release) {
	p := m.Plan
	add := func(line *plan.Line, f fence.Fence, r plan.Release) {
		i := slices.IndexFunc(all, func(known *release) bool { return known.Version == r.Version && known.Since == r.Since })
		if i < 0 {
			i, all = len(all), append(all, newRelease(m, r))
		}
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
		for _, t := range append([]plan.Track{line.Track("")}, line.Tracks...) {
			f := m.Track(fleet.TrackID{Line: line.ID, Model: t.Model})
			if t.Candidate != nil {
				add(line, f, f.Place(t.Candidate.Release))
			}
			for _, r := range t.Releases().Stocked() {
				add(line, f, r)
			}
		}
	}
	slices.SortStableFunc(all, func(a, b *release) int { return cmp.Compare(b.Since, a.Since) })
	return all
}

func newRelease(m *fence.Memory, r plan.Release) *release {
	p := m.Plan
	found := &release{Release: gate.Release{Plant: p.Plant, Version: r.Version, Since: r.Since, Classes: p.Site.Classes, NoLabels: p.Site.NoLabels}}
	for i, running := range p.Rollouts {
		if running.Same(r) && !running.Late {
			found.Running, found.reliedOn = &p.Rollouts[i].Criteria, running.SentBack
		}
	}
	other := func(h plan.HoldRecord) bool { return h.Version != r.Version || h.Since != r.Since }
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

// evidence holds the gate's watch. It takes every part whatever the plan says, since a wiped agent may get parts before
// a plan. Its lock is never held during I/O. The zero value is ready.
type evidence struct {
	mu    sync.Mutex
	watch gate.Watch
	// shipped has the time on the plant's clock up to which each node has sent all of its records.
	shipped map[fleet.NodeID]time.Time
	// lifts has the holds that the labels had cleared at the last look.
	lifts []plan.Hold
}

func (e *evidence) noteShipped(node fleet.NodeID, until time.Time) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.shipped == nil {
		e.shipped = map[fleet.NodeID]time.Time{}
	}
	e.shipped[node] = until
}

// update takes a change to one part, as gate.Watch.Update does.
func (e *evidence) update(before, after gate.Observation) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.watch.Update(before, after)
}

// tidy ages the counts, and drops the trials that the plan, if there is one, shows to be over.
func (e *evidence) tidy(p *plan.Plan, now time.Time) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.watch.Age(now)
	over := map[gate.Trial]bool{}
	e.watch.Forget(func(t gate.Trial, epoch plan.Epoch) bool {
		if _, known := over[t]; !known && p != nil {
			over[t] = isOver(t, p)
		}
		return over[t] && epoch <= p.Epoch // or this agent's plan is behind its nodes'
	})
}

// tallies returns what may leave the plant of each release. Every name in it is one of the plan's.
func (e *evidence) tallies(m *fence.Memory) (all []health.Tally) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, r := range releases(m, e.shipped) {
		all = append(all, e.watch.Tallies(&r.Release)...)
	}
	return all
}

// decisions returns what the plant must do on its own evidence.
func (e *evidence) decisions(m *fence.Memory, now time.Time) (due []decision) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.lifts = nil
	for _, r := range releases(m, e.shipped) {
		v := e.watch.Judge(&r.Release, now)
		if c := v.Withdraw; c != nil && !r.reliedOn {
			// It names its line and class as a hold does.
			l, proof := holdOf(m.Plan, r, c), c.Proof
			if l.Class != c.Class {
				proof = health.Proof{}
			}
			due = append(due, decision{plan.Local{Kind: plan.CountsRollback, Version: r.Version, Line: l.Line, Class: l.Class, Ground: l.Ground}, c.Reason, proof})
			continue
		}
		for _, c := range v.Holds {
			due = append(due, decision{local: holdOf(m.Plan, r, &c), evidence: c.Reason})
		}
		e.lifts = append(e.lifts, v.Lifts...)
	}
	return due
}

// holdOf returns the decision that holds a release on a charge. A class that the plan lacks is a lab's free text, and stays in the plant.
func holdOf(p *plan.Plan, r *release, c *gate.Charge) plan.Local {
	h, ground := plan.Hold{Version: r.Version, Since: r.Since, Scope: c.Scope, Class: c.Class}, c.Ground
	if c.Class != "" && !slices.Contains(p.Site.Classes, c.Class) {
		h.Class, ground = "", plan.GroundUnlistedClass
	}
	h.Round = p.Round(h)
	return h.Local(ground)
}

// Lifts returns the holds of the plant and its lines that their labels have cleared. It never waits for the disk.
func (l *Ledger) Lifts() []plan.Hold {
	l.evidence.mu.Lock()
	defer l.evidence.mu.Unlock()
	return l.evidence.lifts
}

// memory returns the plan with the orders that stand beside it.
func (l *Ledger) memory(p *plan.Plan) *fence.Memory {
	m := &fence.Memory{Plan: p}
	if l.Orders != nil {
		m.Orders = l.Orders()
	}
	return m
}

// MarshalJSON implements json.Marshaler.
func (e *evidence) MarshalJSON() ([]byte, error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	data, err := e.watch.MarshalBinary()
	if err != nil {
		return nil, err
	}
	return json.Marshal(data)
}

// UnmarshalJSON replaces all that e has counted.
func (e *evidence) UnmarshalJSON(text []byte) error {
	var data []byte
	if err := json.Unmarshal(text, &data); err != nil {
		return err
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.watch, e.lifts = (gate.Watch{}), nil; len(data) == 0 {
		return nil
	}
	return e.watch.UnmarshalBinary(data)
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
