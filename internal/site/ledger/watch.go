package ledger

import (
	"context"
	"slices"
	"sync"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/plan"
)

// alarms holds the decisions that the watches and the rollback tests lead to.
type alarms struct {
	mu      sync.Mutex
	raised  map[plan.Local]bool
	pending chan decision
}

type decision struct {
	local    plan.Local
	evidence string
}

func newAlarms() *alarms {
	return &alarms{raised: map[plan.Local]bool{}, pending: make(chan decision, 64)}
}

// raise queues a decision once. One that finds the queue full is raised again later.
func (a *alarms) raise(local plan.Local, evidence string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	key := local
	if key.Line = ""; a.raised[key] {
		return
	}
	select {
	case a.pending <- decision{local, evidence}:
		a.raised[key] = true
	default:
	}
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

// watch follows one trial. It takes every part whatever the plan says, since a wiped agent may get parts before a plan.
type watch struct {
	trial
	Loss *gate.Watch `json:"loss"`
	wire gate.Tripwire
}

// watch returns the trial's watch, which it adds if need be.
func (s *state) watch(t trial) *watch {
	for _, w := range slices.Backward(s.Watches) {
		if w.trial == t {
			return w
		}
	}
	w := &watch{trial: t, Loss: &gate.Watch{}}
	s.Watches = append(s.Watches, w)
	return w
}

// forgetWatches drops old production, and the trials that the plan shows to be over.
func (s *state) forgetWatches(p *plan.Plan) {
	s.Watches = slices.DeleteFunc(s.Watches, func(w *watch) bool {
		w.Loss.Forget(time.Now())
		return p != nil && w.Rollout <= p.Epoch && len(w.releases(p)) == 0
	})
}

// releases returns the trial's release on each line that still has it.
func (t trial) releases(p *plan.Plan) (found []plan.Release) {
	note := func(r plan.Release) {
		if r.Version == t.Candidate && (t.Rollout == 0 || r.Since == t.Rollout) {
			found = append(found, r)
		}
	}
	for _, line := range p.Lines {
		if line.Candidate != nil {
			note(line.Candidate.Release)
		}
		for _, r := range line.Good {
			note(r)
		}
	}
	return found
}

// watched reports whether the plant may act on the trial. Late labels must not withdraw a version whose rollout was
// cancelled, nor one that was accepted without a comparison.
func (t trial) watched(p *plan.Plan) bool {
	releases := t.releases(p)
	return len(releases) > 0 && !slices.ContainsFunc(releases, func(r plan.Release) bool { return r.Unwatched })
}

// trip shows the tripwire a verdict that the candidate has just given. A backlog says nothing of what it does now.
func (l *Ledger) trip(w *watch, line fleet.LineID, e entry) {
	alarm := w.wire.Judge(line, e.Part)
	if alarm == nil {
		return
	}
	w.wire = gate.Tripwire{} // the next wave must trip on its own parts
	if p := l.plan.Load(); p != nil && running(p, w.trial) && w.watched(p) {
		l.alarms.raise(plan.Local{Kind: plan.Tripwire, Version: e.Candidate, Rollout: e.Rollout, Wave: e.Wave}, alarm.Reason)
	}
}

// checkWatches needs the turn.
func (l *Ledger) checkWatches() {
	p := l.plan.Load()
	for _, w := range l.state.Watches {
		if p != nil && w.watched(p) {
			l.rollBack(w.Candidate, w.Loss.Loss())
		}
	}
}

// check runs the rollback tests of the running rollouts.
func (l *Ledger) check() {
	if p := l.plan.Load(); p != nil {
		for _, r := range p.Rollouts {
			l.rollBack(r.Version, gate.Check(r, l.counts.of(trialOf(r.Release))))
		}
	}
}

func (l *Ledger) rollBack(v plan.Version, alarm *gate.Alarm) {
	if alarm != nil {
		l.alarms.raise(plan.Local{Kind: plan.CountsRollback, Version: v, Line: alarm.Line}, alarm.Reason)
	}
}
