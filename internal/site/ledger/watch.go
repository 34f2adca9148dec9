package ledger

import (
	"cmp"
	"context"
	"sync"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
	"kestrel/internal/plant/poll"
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
