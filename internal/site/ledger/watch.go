package ledger

import (
	"cmp"
	"context"
	"sync"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
	"kestrel/internal/plant/poll"
	"kestrel/internal/platform/clock"
)

// isOver reports whether the plan has left a trial's release behind on every line.
func isOver(t gate.Trial, model fleet.ModelName, p *plan.Plan) bool {
	for _, r := range gate.Releases(&fence.Memory{Plan: p}, model, nil) {
		if t.Rollout == r.Since || t.Rollout == 0 && t.New == r.Version {
			return false
		}
	}
	return true
}

// alarms holds the decisions that the evidence leads to.
type alarms struct {
	mu      sync.Mutex
	raised  map[plan.Local]bool
	pending chan decision
	// proofs has the counts behind each rollback that was raised on a loss.
	proofs map[plan.Version]health.Proof
	// labelled says that labels have been counted since the last look.
	labelled chan struct{}
}

type decision struct {
	local    plan.Local
	evidence string
	proof    health.Proof
}

func newAlarms() *alarms {
	return &alarms{raised: map[plan.Local]bool{}, pending: make(chan decision, 64), proofs: map[plan.Version]health.Proof{}, labelled: make(chan struct{}, 1)}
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

// noteLabels has the evidence looked at without waiting for the tick.
func (a *alarms) noteLabels() {
	select {
	case a.labelled <- struct{}{}:
	default:
	}
}

// keepLooking looks after each batch of labels, and at each tick. A look that has no news changes nothing, and the gate's
// tests hold however often they are read.
func (a *alarms) keepLooking(ctx context.Context, look func()) {
	// A stream of single labels must not take over a tenth of a core.
	const restFactor = 10
	for ctx.Err() == nil {
		began := clock.Now()
		look()
		took, next := clock.Now()-began, time.NewTimer(tick)
		select {
		case <-a.labelled:
			clock.Sleep(ctx, min(tick, restFactor*took)-(clock.Now()-began))
		case <-next.C:
		case <-ctx.Done():
		}
		next.Stop()
	}
}

// check acts on the evidence. It waits for a replay or a backlog, which has yet to reach the corrections.
func (l *Ledger) check() {
	p := l.plan.Load()
	if p == nil {
		return
	}
	m := l.memory(p)
	var mayCap map[fleet.LineID][]poll.Comparison
	l.counting.Lock()
	if !l.freshness.isBehind() {
		for _, d := range l.evidence.decisions(m, l.Now()) {
			l.alarms.raise(d)
		}
		mayCap = l.evidence.mayCap()
	}
	l.counting.Unlock()
	if l.MayCap != nil {
		l.MayCap(mayCap)
	}
}
